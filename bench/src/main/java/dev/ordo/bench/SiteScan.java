package dev.ordo.bench;

import dev.ordo.bench.TableScan.Digest;
import java.sql.SQLException;
import java.util.function.Consumer;

/** Reads the rail tables at one idle site, and computes their digest. */
record SiteScan(Endpoint endpoint, DataSet dataSet, int connectionCount, boolean skipsPreloadedBookings) {
    private static final int ROWS_PER_PAGE = 20_000;

    /** The tables, in the order in which they are read. */
    enum Table {
        BOOKINGS("bookings", "booking_id", ROWS_PER_PAGE),
        SEAT_INVENTORY("seat_inventory", "inventory_id", ROWS_PER_PAGE),
        VEHICLES("vehicles", "vehicle_id", ROWS_PER_PAGE),
        SEATS("seats", "trip_id", ROWS_PER_PAGE / DataSet.SEATS_PER_TRIP);

        private final String sqlName;
        private final String keyColumn;
        private final int keysPerPage;

        Table(String sqlName, String keyColumn, int keysPerPage) {
            this.sqlName = sqlName;
            this.keyColumn = keyColumn;
            this.keysPerPage = keysPerPage;
        }
    }

    Digest scanTable(Table table, Consumer<long[]> rowListener) throws SQLException, InterruptedException {
        long firstKey = table == Table.BOOKINGS && skipsPreloadedBookings ? dataSet.bookingCount() + 1 : Long.MIN_VALUE;
        return new TableScan(table.sqlName, table.keyColumn, firstKey, table.keysPerPage, rowListener)
                .run(endpoint, connectionCount);
    }

    Digest computeDigest() throws SQLException, InterruptedException {
        Digest digest = Digest.EMPTY;
        for (Table table : Table.values()) {
            digest = digest.add(scanTable(table, _ -> {}));
        }
        return digest;
    }
}
