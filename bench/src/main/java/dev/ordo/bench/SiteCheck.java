package dev.ordo.bench;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the rail tables at one idle site, compares them with the ledgers, and computes their digest. */
final class SiteCheck {
    private static final int MAX_REPORTED_VIOLATION_COUNT = 10;
    private static final int ROWS_PER_QUERY = 20_000;

    /** {@code violations} lists the first few. */
    record Result(long rowCount, String digest, List<String> violations) {}

    private interface RowCheck {
        void check(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private final DataSet dataSet;
    private final Ledger acknowledged;
    private final Ledger unknown;
    private final Hasher hasher = Hashing.murmur3_128().newHasher();
    private final List<String> violations = new ArrayList<>();
    private final Map<Long, Long> bookingIdBySeatKey = new HashMap<>();
    private final Map<Integer, Long> bookingCountByInventoryId = new HashMap<>();
    private long rowCount;
    private long acknowledgedBookingCount;
    private long preloadedBookingCount;

    SiteCheck(Connection connection, Ledger acknowledged, Ledger unknown) throws SQLException {
        this.connection = connection;
        this.dataSet = DataSet.read(connection);
        this.acknowledged = acknowledged;
        this.unknown = unknown;
    }

    Result run(boolean skipsPreloadedBookings) throws SQLException {
        long lastSkippedBookingId = skipsPreloadedBookings ? dataSet.bookingCount() : 0;
        scanTable("bookings", "booking_id", lastSkippedBookingId, this::checkBooking);
        checkCount("acknowledged bookings", acknowledgedBookingCount, acknowledged.countBookings());
        checkCount("preloaded bookings", preloadedBookingCount, dataSet.bookingCount() - lastSkippedBookingId);
        checkCount(
                "inventory rows",
                scanTable("seat_inventory", "inventory_id", 0, this::checkInventory),
                (long) dataSet.tripCount() * DataSet.FARE_CLASS_COUNT);
        checkCount("vehicles", scanTable("vehicles", "vehicle_id", 0, this::checkVehicle), DataSet.VEHICLE_COUNT);
        checkCount(
                "seats",
                scanSeats(),
                (long) dataSet.tripCount() * DataSet.SEATS_PER_TRIP
                        + (long) dataSet.trainCount() * DataSet.TRAIN_SEAT_COUNT);
        checkCount("bookings of seats that do not exist", bookingIdBySeatKey.size(), 0);
        return new Result(rowCount, hasher.hash().toString(), violations);
    }

    private void checkBooking(ResultSet row) throws SQLException {
        long bookingId = row.getLong("booking_id");
        if (bookingId <= dataSet.bookingCount()) {
            preloadedBookingCount++;
        } else if (acknowledged.containsBooking(bookingId)) {
            acknowledgedBookingCount++;
        } else if (!unknown.containsBooking(bookingId)) {
            addViolation("booking_id=%d exists, but no result file records its commit".formatted(bookingId));
        }
        int seatNo = row.getInt("seat_no");
        if (seatNo != 0
                && bookingIdBySeatKey.put(DataSet.toSeatKey(row.getInt("trip_id"), seatNo), bookingId) != null) {
            addViolation("trip_id=%d seat_no=%d has two bookings".formatted(row.getInt("trip_id"), seatNo));
        }
        bookingCountByInventoryId.merge(row.getInt("inventory_id"), 1L, Long::sum);
    }

    private void checkInventory(ResultSet row) throws SQLException {
        int inventoryId = row.getInt("inventory_id");
        checkCount(
                "sold of inventory_id=" + inventoryId,
                row.getLong("sold"),
                bookingCountByInventoryId.getOrDefault(inventoryId, 0L));
    }

    private void checkVehicle(ResultSet row) throws SQLException {
        long vehicleId = row.getLong("vehicle_id");
        long excess = row.getLong("odometer_km") - acknowledged.getKilometers(vehicleId);
        if (excess < 0 || excess > unknown.getKilometers(vehicleId)) {
            addViolation("odometer_km of vehicle_id=%d differs from the acknowledged sum by %d"
                    .formatted(vehicleId, excess));
        }
    }

    private void checkSeat(ResultSet row) throws SQLException {
        int tripId = row.getInt("trip_id");
        int seatNo = row.getInt("seat_no");
        long seatKey = DataSet.toSeatKey(tripId, seatNo);
        long bookingId = row.getLong("booking_id");
        Long expectedBookingId = bookingIdBySeatKey.remove(seatKey);
        if (bookingId != (expectedBookingId == null ? 0 : expectedBookingId)) {
            addViolation("trip_id=%d seat_no=%d has booking_id=%d, but its booking is %s"
                    .formatted(tripId, seatNo, bookingId, expectedBookingId));
        }
        if (bookingId == 0 && acknowledged.wasReportedSold(tripId, seatKey)) {
            addViolation("trip_id=%d seat_no=%d is free, but a sale was refused".formatted(tripId, seatNo));
        }
        long excess = row.getLong("hold_count") - acknowledged.getHoldCount(seatKey);
        if (excess < 0 || excess > unknown.getHoldCount(seatKey)) {
            addViolation("hold_count of trip_id=%d seat_no=%d differs from the acknowledged count by %d"
                    .formatted(tripId, seatNo, excess));
        }
    }

    /** Scans the rows after {@code lastKey}, in pages, for a table whose first column is its key. Returns their count. */
    private long scanTable(String table, String keyColumn, long lastKey, RowCheck rowCheck) throws SQLException {
        long startRowCount = rowCount;
        String sql = "SELECT * FROM %s WHERE %s > ? ORDER BY %s LIMIT %d"
                .formatted(table, keyColumn, keyColumn, ROWS_PER_QUERY);
        for (long key = lastKey; key >= 0; ) {
            key = scanPage(sql, rowCheck, key);
        }
        return rowCount - startRowCount;
    }

    private long scanSeats() throws SQLException {
        long startRowCount = rowCount;
        int tripsPerQuery = ROWS_PER_QUERY / DataSet.SEATS_PER_TRIP;
        for (long tripId = 0; tripId < dataSet.tripCount() + dataSet.trainCount(); tripId += tripsPerQuery) {
            scanPage(
                    "SELECT * FROM seats WHERE trip_id > ? AND trip_id <= ? ORDER BY trip_id, seat_no",
                    this::checkSeat,
                    tripId,
                    tripId + tripsPerQuery);
        }
        return rowCount - startRowCount;
    }

    /** Returns the first column of the last row, or -1 if there is no row. */
    private long scanPage(String sql, RowCheck rowCheck, long... parameters) throws SQLException {
        try (var query = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                query.setLong(index + 1, parameters[index]);
            }
            long lastKey = -1;
            try (var row = query.executeQuery()) {
                int columnCount = row.getMetaData().getColumnCount();
                while (row.next()) {
                    rowCount++;
                    lastKey = row.getLong(1);
                    rowCheck.check(row);
                    for (int column = 1; column <= columnCount; column++) {
                        hasher.putUnencodedChars(String.valueOf(row.getString(column)))
                                .putChar('\t');
                    }
                }
            }
            return lastKey;
        }
    }

    private void checkCount(String name, long actual, long expected) {
        if (actual != expected) {
            addViolation("%s: found %d, expected %d".formatted(name, actual, expected));
        }
    }

    private void addViolation(String description) {
        if (violations.size() < MAX_REPORTED_VIOLATION_COUNT) {
            violations.add(description);
        }
    }
}
