package dev.ordo.bench;

import com.google.common.collect.Sets;
import dev.ordo.bench.TableScan.Digest;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the rail tables at one idle site, and computes their digest. */
record SiteScan(Endpoint endpoint, DataSet dataSet, int connectionCount, boolean skipsPreloadedBookings) {
    private static final int ROWS_PER_PAGE = 20_000;

    static final Set<Table> SHOP_TABLES = Sets.immutableEnumSet(EnumSet.range(Table.CUSTOMERS, Table.HOLD_PAYMENTS));

    enum Table {
        BOOKINGS("booking_id", 1),
        SEAT_INVENTORY("inventory_id", 1),
        VEHICLES("vehicle_id", 1),
        SEATS("trip_id", DataSet.SEATS_PER_TRIP),
        CUSTOMERS("id", 1),
        LEGS("id", 1),
        ORDERS("id", 1),
        TICKETS("id", 1),
        PAYMENTS("id", 1),
        AUDIT("id", 1),
        TRAINS("id", 1),
        TRAIN_SEATS("train_id", ShopDataSet.SEATS_PER_TRAIN),
        HOLDS("id", 1),
        HELD_SEATS("hold_id", 3),
        HOLD_PAYMENTS("id", 1);

        private final String keyColumn;
        private final int keysPerPage;

        Table(String keyColumn, int rowsPerKey) {
            this.keyColumn = keyColumn;
            this.keysPerPage = ROWS_PER_PAGE / rowsPerKey;
        }

        String getSqlName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    Digest scanTable(Table table, Consumer<long[]> rowListener) throws SQLException, InterruptedException {
        long firstKey = table == Table.BOOKINGS && skipsPreloadedBookings ? dataSet.bookingCount() + 1 : Long.MIN_VALUE;
        return new TableScan(table.getSqlName(), table.keyColumn, firstKey, table.keysPerPage, rowListener)
                .run(endpoint, connectionCount);
    }

    Digest computeDigest() throws SQLException, InterruptedException {
        Digest digest = Digest.EMPTY;
        for (Table table : Table.values()) {
            if (dataSet.shop() != null || !SHOP_TABLES.contains(table)) {
                digest = digest.add(scanTable(table, _ -> {}));
            }
        }
        return digest;
    }
}
