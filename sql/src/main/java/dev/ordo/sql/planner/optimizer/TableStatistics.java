package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.type.SqlType;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** What one site has estimated from a sample of a table. A plan that depends on it differs between sites, and is never replayed. */
public record TableStatistics(long rowCount, Map<Integer, ColumnStatistics> columnsById) {
    /** The values of one column. quantiles has results of {@link #encodeQuantile}, at equal distances in sort order */
    public record ColumnStatistics(double nullFraction, double distinctCount, List<String> quantiles) {
        private static final int MAX_QUANTILE_BYTES = 24;

        /** Returns the leading bytes of the key encoding of value, in hexadecimal. */
        public static String encodeQuantile(SqlType type, Object value) {
            ByteWriter out = new ByteWriter();
            KeyCodec.encode(out, type, value);
            return HexFormat.of().formatHex(out.array(), 0, Math.min(out.size(), MAX_QUANTILE_BYTES));
        }
    }
}
