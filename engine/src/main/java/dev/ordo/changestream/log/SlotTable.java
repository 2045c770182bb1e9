package dev.ordo.changestream.log;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.Lsns;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replication slots and the bounds of the {@link StreamLog}, stored as one row. */
public final class SlotTable {
    /** For this long after its last renewal, in ordered time, no other consumer can take a slot. */
    public static final long LEASE_MILLIS = 4000;

    private static final int FORMAT_VERSION = 1;

    /** Adds the resumed positions. It is written only while a slot has one, so never below cluster version 5. */
    private static final int RESUMED_FORMAT_VERSION = 2;

    private static final int MAX_SLOT_COUNT = 64;
    private static final long TEMPORARY_SLOT_TIMEOUT_MILLIS = 60_000;

    /** More than a cluster writes between a backup and its restore, so that no position is used twice. */
    private static final long RESTORE_POSITION_GAP = 1L << 48;

    /** More than a cluster writes. */
    private static final long POSITIONS_PER_MILLISECOND = 1 << 20;

    private static final Instant POSITION_EPOCH = Instant.parse("2025-01-01T00:00:00Z");

    /** More than the lost sites have written beyond the survivor of a forced view, and more than twice what a slot retains. */
    static final long FORCED_VIEW_POSITION_GAP = 1L << 44;

    /**
     * A consumer's position in the stream.
     *
     * @param confirmedPosition the transactions that end at or before it are not sent again
     * @param isLost whether it has exceeded the retention, and so retains nothing
     * @param resumedPosition its stream passes the stops at DDL that are at or before it
     */
    public record Slot(
            String name,
            boolean isTemporary,
            long confirmedPosition,
            boolean isLost,
            long ownerToken,
            long leaseEndMillis,
            long resumedPosition) {
        public boolean isActive(long nowMillis) {
            return isTemporary || nowMillis < leaseEndMillis;
        }

        /** Returns the size of the changes from the confirmed position to endPosition, without the gaps of forced views. */
        public long countRetainedBytes(long endPosition) {
            long distance = endPosition - confirmedPosition;
            long gapCount = (distance + FORCED_VIEW_POSITION_GAP / 2) / FORCED_VIEW_POSITION_GAP;
            return Math.max(0, distance - gapCount * FORCED_VIEW_POSITION_GAP);
        }

        public void checkNotLost() {
            if (isLost) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "replication slot \"%s\" is lost: the changes after confirmed_flush_lsn=%s exceeded the retention"
                                        .formatted(name, Lsns.format(confirmedPosition)))
                        .withHint(
                                "Drop the slot, and start again from a new snapshot. ordo_set_stream_retention raises the limit.");
            }
        }

        public void checkOwner(long token) {
            if (token != ownerToken) {
                throw createInUseError(name);
            }
        }
    }

    private final Map<String, Slot> slotsByName = new TreeMap<>();
    long retentionBytes = 4L << 30;

    /** The log holds every transaction that ends after this position. */
    long startPosition = 1 << 24;

    /** The stored value trails the log's last key, because transactions do not write this row. */
    long endPosition = startPosition;

    private SlotTable() {}

    public static SlotTable read(StoreReader state) {
        VersionedValue row = state.get(SystemKeys.SLOT_TABLE, BlockingMode.BLOCKING);
        return decode(row == null ? null : row.value());
    }

    /** Returns whether a slot retains changes, and adds the slots to the read set of transaction. */
    public static boolean hasRetainingSlot(KeyValueTransaction transaction) {
        return decode(transaction.get(SystemKeys.SLOT_TABLE)).isRetaining();
    }

    private static SlotTable decode(byte @Nullable [] value) {
        SlotTable table = new SlotTable();
        if (value != null) {
            ByteReader in = new ByteReader(value);
            int version = in.readByte();
            if (version != FORMAT_VERSION) {
                FormatVersions.checkVersion("slot table", version, RESUMED_FORMAT_VERSION);
            }
            table.retentionBytes = in.readVarLong();
            table.startPosition = in.readVarLong();
            table.endPosition = in.readVarLong();
            while (in.hasRemaining()) {
                table.putSlot(new Slot(
                        in.readString(),
                        in.readBoolean(),
                        in.readVarLong(),
                        in.readBoolean(),
                        in.readLong(),
                        in.readVarLong(),
                        version == FORMAT_VERSION ? 0 : in.readVarLong()));
            }
        }
        return table;
    }

    public void write(StoreWriter writer) {
        boolean hasResumedSlot = slotsByName.values().stream().anyMatch(slot -> slot.resumedPosition != 0);
        ByteWriter out = new ByteWriter()
                .writeByte(hasResumedSlot ? RESUMED_FORMAT_VERSION : FORMAT_VERSION)
                .writeVarLong(retentionBytes);
        out.writeVarLong(startPosition).writeVarLong(endPosition);
        for (Slot slot : slotsByName.values()) {
            out.writeString(slot.name).writeBoolean(slot.isTemporary).writeVarLong(slot.confirmedPosition);
            out.writeBoolean(slot.isLost).writeLong(slot.ownerToken).writeVarLong(slot.leaseEndMillis);
            if (hasResumedSlot) {
                out.writeVarLong(slot.resumedPosition);
            }
        }
        writer.put(SystemKeys.SLOT_TABLE, out.toByteArray());
    }

    /**
     * Drops the slots of a restored state, since their consumers may have changes that it lacks. Its positions continue
     * from restoreTime, and so repeat those of neither the backup's cluster nor another restore.
     */
    public static void dropRestoredSlots(StoreWriter writer, Instant restoreTime) {
        long clockPosition = Math.clamp(
                        restoreTime.toEpochMilli() - POSITION_EPOCH.toEpochMilli(),
                        0,
                        Long.MAX_VALUE / 2 / POSITIONS_PER_MILLISECOND)
                * POSITIONS_PER_MILLISECOND;
        SlotTable table = read(writer);
        table.slotsByName.clear();
        table.endPosition = Math.max(
                clockPosition, table.endPosition + RESTORE_POSITION_GAP + clockPosition % RESTORE_POSITION_GAP);
        table.startPosition = table.endPosition;
        table.write(writer);
        StreamLog.deleteAll(writer);
    }

    public List<Slot> getSlots() {
        return List.copyOf(slotsByName.values());
    }

    /** Returns the slot called name, or throws 42704. */
    public Slot getSlot(String name) {
        Slot slot = slotsByName.get(name);
        if (slot == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "replication slot \"%s\" does not exist".formatted(name));
        }
        return slot;
    }

    public long getRetentionBytes() {
        return retentionBytes;
    }

    public void setRetentionBytes(long byteCount) {
        retentionBytes = byteCount;
    }

    /** It is current only in the state machine's instance. */
    public long getEndPosition() {
        return endPosition;
    }

    /** Returns whether a slot retains changes. */
    public boolean isRetaining() {
        return findRetainedPosition().isPresent();
    }

    /** Returns the least confirmed position of the slots that are not lost. */
    OptionalLong findRetainedPosition() {
        return slotsByName.values().stream()
                .filter(slot -> !slot.isLost)
                .mapToLong(Slot::confirmedPosition)
                .min();
    }

    /** Applies change, or throws {@link SqlException} and changes nothing. */
    public void applyChange(Message.ChangeSlot change, long nowMillis) {
        SlotAction action = change.action();
        if (action.isCreation()) {
            createSlot(change, nowMillis);
            return;
        }
        Slot slot = getSlot(change.slotName());
        if (action == SlotAction.RESUME) {
            resumeSlot(slot, change.position());
            return;
        }
        if (action == SlotAction.RENEW || action == SlotAction.RELEASE || slot.isActive(nowMillis)) {
            slot.checkOwner(change.ownerToken());
        }
        if (action == SlotAction.DROP || (action == SlotAction.RELEASE && slot.isTemporary)) {
            slotsByName.remove(slot.name);
            return;
        }
        if (action != SlotAction.RELEASE) {
            slot.checkNotLost();
        }
        putSlot(new Slot(
                slot.name,
                slot.isTemporary,
                slot.isLost
                        ? slot.confirmedPosition
                        : Math.clamp(change.position(), slot.confirmedPosition, endPosition),
                slot.isLost,
                change.ownerToken(),
                action == SlotAction.ACQUIRE || action == SlotAction.RENEW ? nowMillis + LEASE_MILLIS : 0,
                slot.resumedPosition));
    }

    private void resumeSlot(Slot slot, long position) {
        slot.checkNotLost();
        if (position > endPosition) {
            throw SqlException.invalidParameter("position=%s is after the end of the change stream at %s"
                    .formatted(Lsns.format(position), Lsns.format(endPosition)));
        }
        putSlot(new Slot(
                slot.name,
                slot.isTemporary,
                slot.confirmedPosition,
                false,
                slot.ownerToken,
                slot.leaseEndMillis,
                Math.max(slot.resumedPosition, position)));
    }

    private void createSlot(Message.ChangeSlot change, long nowMillis) {
        if (slotsByName.containsKey(change.slotName())) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT, "replication slot \"%s\" already exists".formatted(change.slotName()));
        }
        if (slotsByName.size() >= MAX_SLOT_COUNT) {
            throw new SqlException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "all replication slots are in use: maxSlotCount=" + MAX_SLOT_COUNT);
        }
        boolean isTemporary = change.action() == SlotAction.CREATE_TEMPORARY;
        putSlot(new Slot(
                change.slotName(), isTemporary, endPosition, false, change.ownerToken(), nowMillis + LEASE_MILLIS, 0));
    }

    /** Drops abandoned temporary slots, and marks those past the retention as lost. Returns whether there were any. */
    public boolean expireSlots(long nowMillis) {
        List<Slot> slots = getSlots();
        for (Slot slot : slots) {
            if (slot.isTemporary && nowMillis - slot.leaseEndMillis > TEMPORARY_SLOT_TIMEOUT_MILLIS) {
                slotsByName.remove(slot.name);
            } else if (slot.countRetainedBytes(endPosition) > retentionBytes) {
                putSlot(new Slot(
                        slot.name,
                        slot.isTemporary,
                        slot.confirmedPosition,
                        true,
                        slot.ownerToken,
                        slot.leaseEndMillis,
                        slot.resumedPosition));
            }
        }
        return !slots.equals(getSlots());
    }

    private void putSlot(Slot slot) {
        slotsByName.put(slot.name, slot);
    }

    private static SqlException createInUseError(String name) {
        return new SqlException(
                SqlState.OBJECT_IN_USE, "replication slot \"%s\" is active for another consumer".formatted(name));
    }
}
