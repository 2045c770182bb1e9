package dev.ordo.bench;

import java.util.Locale;

/** The updates and reads of the rail workload. */
public enum RequestType {
    SELL_SEAT(true),
    SELL_INVENTORY(true),
    HOLD_SEAT(true),
    MOVE_VEHICLE(true),
    REBOOK(true),
    SELL_FIRST_FREE(true),
    CHECKOUT(true),
    HOLD_SEATS(true),
    /** One transaction of {@link #HOLD_SEATS}. It is a refusal if its train has no free seat. It counts toward no total. */
    TRY_TRAIN(true),
    PAY_HOLD(true),
    RELEASE_HOLDS(true),
    GET_SEAT(false),
    GET_AVAILABILITY(false),
    LIST_BOOKINGS(false),
    GET_SEAT_MAP(false);

    private final boolean isUpdate;
    private final String label = name().toLowerCase(Locale.ROOT);

    RequestType(boolean isUpdate) {
        this.isUpdate = isUpdate;
    }

    public boolean isUpdate() {
        return isUpdate;
    }

    String getLabel() {
        return label;
    }
}
