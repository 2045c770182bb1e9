package dev.ordo.bench;

import java.util.Locale;
import java.util.random.RandomGenerator;

/** A variant of the rail workload: its mix of updates, and how it draws keys. */
public enum Workload {
    PEAK,
    UNIFORM,
    STORM,
    REBOOK,
    CLIENT_RMW,
    FIRST_FREE,
    CHECKOUT,
    OPENING;

    /** Whether the updates use the tables of {@link ShopDataSet}. */
    public boolean usesShop() {
        return this == CHECKOUT || this == OPENING;
    }

    boolean retriesErrors() {
        return this != OPENING;
    }

    /** Returns the query that finds a row by {@link SiteClient#acknowledgedRowId}. */
    String getOwnCommitQuery() {
        return switch (this) {
            case CHECKOUT -> "SELECT status FROM orders WHERE id = ?";
            case OPENING -> "SELECT state FROM holds WHERE id = ?";
            default -> "SELECT trip_id FROM bookings WHERE booking_id = ?";
        };
    }

    /** Returns the share of updates that {@link #drawUpdateType} can exclude as inventory sales. */
    int getSeparableSalePercent() {
        return this == STORM || this == REBOOK || usesShop() ? 0 : 20;
    }

    RequestType drawUpdateType(RandomGenerator random, boolean excludesSales) {
        if (this == CHECKOUT) {
            return RequestType.CHECKOUT;
        }
        if (this == STORM) {
            return RequestType.SELL_INVENTORY;
        }
        if (this == REBOOK) {
            return RequestType.REBOOK;
        }
        int percentile = random.nextInt(excludesSales ? 100 - getSeparableSalePercent() : 100);
        if (percentile < 75) {
            return percentile < 50 ? RequestType.SELL_SEAT : RequestType.MOVE_VEHICLE;
        }
        return percentile < 80 ? RequestType.HOLD_SEAT : RequestType.SELL_INVENTORY;
    }

    static RequestType drawReadType(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < 75) {
            return percentile < 50 ? RequestType.GET_SEAT : RequestType.GET_AVAILABILITY;
        }
        return percentile < 90 ? RequestType.LIST_BOOKINGS : RequestType.GET_SEAT_MAP;
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
