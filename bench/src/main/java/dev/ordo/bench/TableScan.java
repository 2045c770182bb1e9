package dev.ordo.bench;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Reads an idle table over several connections, in pages that are ranges of its first key column. */
final class TableScan {
    /** The count and the sum of the 128-bit hashes of a set of rows. It does not depend on their order. */
    record Digest(long rowCount, long high, long low) {
        static final Digest EMPTY = new Digest(0, 0, 0);

        Digest add(Digest other) {
            return new Digest(rowCount + other.rowCount, high + other.high, low + other.low);
        }

        @Override
        public String toString() {
            return "%,d rows, digest %016x%016x".formatted(rowCount, high, low);
        }
    }

    private final String table;
    private final String keyColumn;
    private final long keysPerPage;
    private final Consumer<long[]> rowListener;
    /** Every row with a lower key is in a page that has been taken. Empty if all rows are. */
    private OptionalLong nextKey;

    /** {@code rowListener} receives each row's integer columns from several threads, with 0 for any other value. */
    TableScan(String table, String keyColumn, long firstKey, long keysPerPage, Consumer<long[]> rowListener) {
        this.table = table;
        this.keyColumn = keyColumn;
        this.nextKey = OptionalLong.of(firstKey);
        this.keysPerPage = keysPerPage;
        this.rowListener = rowListener;
    }

    Digest run(Endpoint endpoint, int connectionCount) throws SQLException, InterruptedException {
        Callable<Digest> task = () -> {
            try (var connection = endpoint.connect(ResultChecker.APPLICATION_NAME)) {
                return readPages(connection);
            }
        };
        return Parallel.callAll(connectionCount, Collections.nCopies(connectionCount, task)).stream()
                .reduce(Digest.EMPTY, Digest::add);
    }

    private Digest readPages(Connection connection) throws SQLException {
        Digest digest = Digest.EMPTY;
        try (var pageQuery = connection.prepareStatement(
                        "SELECT * FROM %1$s WHERE %2$s BETWEEN ? AND ? ORDER BY %2$s".formatted(table, keyColumn));
                var nextKeyQuery = connection.prepareStatement(
                        "SELECT %2$s FROM %1$s WHERE %2$s > ? ORDER BY %2$s LIMIT 1".formatted(table, keyColumn))) {
            for (OptionalLong firstKey = takePage(); firstKey.isPresent(); firstKey = takePage()) {
                long lastKey = getLastKey(firstKey.getAsLong());
                pageQuery.setLong(1, firstKey.getAsLong());
                pageQuery.setLong(2, lastKey);
                Digest page = readRows(pageQuery.executeQuery());
                digest = digest.add(page);
                if (page.rowCount() == 0) {
                    nextKeyQuery.setLong(1, lastKey);
                    try (var row = nextKeyQuery.executeQuery()) {
                        skipTo(row.next() ? OptionalLong.of(row.getLong(1)) : OptionalLong.empty());
                    }
                }
            }
        }
        return digest;
    }

    private long getLastKey(long firstKey) {
        return LongMath.saturatedAdd(firstKey, keysPerPage - 1);
    }

    private synchronized OptionalLong takePage() {
        OptionalLong firstKey = nextKey;
        if (firstKey.isPresent()) {
            long lastKey = getLastKey(firstKey.getAsLong());
            nextKey = lastKey == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lastKey + 1);
        }
        return firstKey;
    }

    private synchronized void skipTo(OptionalLong key) {
        if (nextKey.isPresent() && (key.isEmpty() || key.getAsLong() > nextKey.getAsLong())) {
            nextKey = key;
        }
    }

    private Digest readRows(ResultSet rows) throws SQLException {
        try (rows) {
            int[] types = new int[rows.getMetaData().getColumnCount()];
            for (int index = 0; index < types.length; index++) {
                types[index] = rows.getMetaData().getColumnType(index + 1);
            }
            long[] integers = new long[types.length];
            Digest digest = Digest.EMPTY;
            while (rows.next()) {
                digest = digest.add(readRow(rows, types, integers));
                rowListener.accept(integers);
            }
            return digest;
        }
    }

    private static Digest readRow(ResultSet row, int[] types, long[] integers) throws SQLException {
        var hasher = Hashing.murmur3_128().newHasher();
        long nullMask = 0;
        for (int index = 0; index < types.length; index++) {
            switch (types[index]) {
                case Types.INTEGER, Types.BIGINT -> {
                    integers[index] = row.getLong(index + 1);
                    hasher.putLong(integers[index]);
                }
                case Types.TIMESTAMP -> {
                    OffsetDateTime time = row.getObject(index + 1, OffsetDateTime.class);
                    hasher.putLong(time == null ? 0 : time.toEpochSecond()).putLong(time == null ? 0 : time.getNano());
                }
                default -> {
                    byte[] text = String.valueOf(row.getString(index + 1)).getBytes(StandardCharsets.UTF_8);
                    hasher.putLong(text.length).putBytes(text);
                }
            }
            nullMask = nullMask << 1 | (row.wasNull() ? 1 : 0);
        }
        var hash = ByteBuffer.wrap(hasher.putLong(nullMask).hash().asBytes());
        return new Digest(1, hash.getLong(), hash.getLong());
    }
}
