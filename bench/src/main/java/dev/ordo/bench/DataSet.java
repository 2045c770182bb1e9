package dev.ordo.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The size of the rail data, which the table {@code bench_data_set} records.
 *
 * @param trainCount the number of extra trips with {@link #TRAIN_SEAT_COUNT} seats, for the first-free workload
 * @param shop the tables of the checkout and opening workloads, or null if they are not loaded
 */
public record DataSet(
        int tripCount,
        long bookingCount,
        int trainCount,
        @Nullable ShopDataSet shop) {
    /** Row values add up to 40 GB: 100 million seats of 20 bytes, and bookings of 232 bytes on average. */
    public static final DataSet FULL = new DataSet(200_000, 164_000_000, 0);

    static final int SEATS_PER_TRIP = 500;
    static final int FARE_CLASS_COUNT = 3;
    static final int DEPARTING_TRIP_COUNT = 100;
    static final int HOT_ROW_COUNT = DEPARTING_TRIP_COUNT * FARE_CLASS_COUNT;
    static final int VEHICLE_COUNT = 50_000;
    static final int TRAIN_SEAT_COUNT = 100_000;

    public DataSet {
        if (tripCount <= DEPARTING_TRIP_COUNT) {
            throw new IllegalArgumentException("tripCount=%d must exceed the %d departing trips; use a larger scale"
                    .formatted(tripCount, DEPARTING_TRIP_COUNT));
        }
    }

    public DataSet(int tripCount, long bookingCount, int trainCount) {
        this(tripCount, bookingCount, trainCount, null);
    }

    public static DataSet ofScale(double scale, int trainCount) {
        return new DataSet((int) Math.round(scale * 10_000), Math.round(scale * 1_000_000), trainCount);
    }

    static DataSet read(Connection connection) throws SQLException {
        try (var statement = connection.createStatement();
                var row = statement.executeQuery("SELECT trip_count, booking_count, train_count FROM bench_data_set")) {
            if (!row.next()) {
                throw new SQLException("the data set is incomplete; run `ordo bench load`");
            }
            return new DataSet(row.getInt(1), row.getLong(2), row.getInt(3), ShopDataSet.read(connection));
        } catch (SQLException exception) {
            if (isUndefinedTable(exception)) {
                throw new SQLException("the database has no data set; run `ordo bench load`", exception);
            }
            throw exception;
        }
    }

    /** Recognizes the SQLSTATEs of PostgreSQL and of MariaDB. */
    static boolean isUndefinedTable(SQLException exception) {
        return "42P01".equals(exception.getSQLState()) || "42S02".equals(exception.getSQLState());
    }

    ShopDataSet getLoadedShop() {
        return Objects.requireNonNull(shop, "the shop is not loaded");
    }

    long getCustomerCount() {
        return Math.max(1, bookingCount / 3);
    }

    static int getTripOfInventory(int inventoryId) {
        return (inventoryId - 1) / FARE_CLASS_COUNT + 1;
    }

    static long toSeatKey(int tripId, int seatNo) {
        return (long) tripId * TRAIN_SEAT_COUNT + seatNo;
    }
}
