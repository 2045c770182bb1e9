package dev.ordo.statemachine.message;

/** What a {@link Message.ChangeSlot} does. The names are part of the message format. */
public enum SlotAction {
    /** Creates a slot and acquires it. */
    CREATE,
    CREATE_TEMPORARY,
    ACQUIRE,
    /** The owner confirms a position and keeps the slot. */
    RENEW,
    /** The owner confirms a position and frees the slot, which drops a temporary one. */
    RELEASE,
    /** Confirms a position of a free slot. */
    ADVANCE,
    /** Lets the stream of a slot, free or not, pass the stops at DDL through a position. From cluster version 5. */
    RESUME,
    DROP;

    public boolean isCreation() {
        return this == CREATE || this == CREATE_TEMPORARY;
    }
}
