package dev.ordo.statemachine.message;

import com.google.common.hash.Hashing;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a statement that its executions share: its text, its parameter and result types, and the session
 * settings that affect it. Equality is that of the encoding.
 */
public final class StatementDefinition {
    /** The decoded form. declaredTypes has null for a user-defined type, which is inferred again. columnNameDigest is 0 if it is unknown. */
    public record Fields(
            String roleName,
            List<String> searchPath,
            SqlTimeZone timeZone,
            IntervalStyle intervalStyle,
            DateOrder dateOrder,
            String text,
            List<@Nullable SqlType> declaredTypes,
            int[] parameterOids,
            int[] columnOids,
            long columnNameDigest) {
        /** Returns the default settings of a role, for expressions that belong to no statement. */
        public static Fields ofRole(String roleName) {
            return new Fields(
                    roleName,
                    List.of(),
                    SqlTimeZone.UTC,
                    IntervalStyle.POSTGRES,
                    DateOrder.MDY,
                    "",
                    List.of(),
                    new int[0],
                    new int[0],
                    0);
        }

        /** Aborts the replay unless statement has the parameter and result types that the client was told. */
        public void checkTypesOf(PreparedSql statement) {
            if (!matchesTypesOf(statement)) {
                throw new ReplayAbortException("the types of the statement's parameters or results have changed");
            }
        }

        /** Aborts the replay if a schema change has moved or renamed the result's columns. */
        public void checkColumnNamesOf(PreparedSql statement) {
            if (columnNameDigest != 0 && columnNameDigest != computeColumnNameDigest(statement)) {
                throw new ReplayAbortException("the names of the statement's result columns have changed");
            }
        }

        private boolean matchesTypesOf(PreparedSql statement) {
            List<SqlType> parameterTypes = statement.getParameterTypes();
            if (parameterTypes.size() != parameterOids.length
                    || statement.getColumns().size() != columnOids.length) {
                return false;
            }
            for (int i = 0; i < parameterOids.length; i++) {
                if (parameterTypes.get(i).oid() != parameterOids[i]) {
                    return false;
                }
            }
            for (int i = 0; i < columnOids.length; i++) {
                if (statement.getColumns().get(i).type().oid() != columnOids[i]) {
                    return false;
                }
            }
            return true;
        }
    }

    private final byte[] encoding;
    private final int hash;

    /** Decoded on first use. A race decodes it twice, which is harmless because it is immutable. */
    private @Nullable Fields fields;

    public StatementDefinition(byte[] encoding) {
        this.encoding = encoding;
        this.hash = Arrays.hashCode(encoding);
    }

    /** Creates the definition of statement under the given session settings. */
    @SuppressWarnings("EnumOrdinal")
    public static StatementDefinition create(
            PreparedSql statement,
            String roleName,
            List<String> searchPath,
            SqlTimeZone timeZone,
            IntervalStyle intervalStyle,
            DateOrder dateOrder) {
        ByteWriter out = new ByteWriter(statement.getText().length() + 96);
        out.writeString(roleName).writeVarInt(searchPath.size());
        searchPath.forEach(out::writeString);
        out.writeString(timeZone.name()).writeString(statement.getText());
        out.writeVarInt(statement.getParameterTypes().size());
        statement.getParameterTypes().forEach(type -> out.writeVarInt(type.oid()));
        out.writeVarInt(statement.getColumns().size());
        statement.getColumns().forEach(column -> out.writeVarInt(column.type().oid()));
        // Trailing fields are omitted if they have their default values.
        boolean hasColumns = !statement.getColumns().isEmpty();
        if (hasColumns || intervalStyle != IntervalStyle.POSTGRES || dateOrder != DateOrder.MDY) {
            out.writeVarInt(intervalStyle.ordinal());
        }
        if (hasColumns || dateOrder != DateOrder.MDY) {
            out.writeVarInt(dateOrder.ordinal());
        }
        if (hasColumns) {
            out.writeLong(computeColumnNameDigest(statement));
        }
        return new StatementDefinition(out.toByteArray());
    }

    private static long computeColumnNameDigest(PreparedSql statement) {
        ByteWriter names = new ByteWriter(64);
        statement.getColumns().forEach(column -> names.writeString(column.name()));
        return Hashing.farmHashFingerprint64()
                .hashBytes(names.array(), 0, names.size())
                .asLong();
    }

    /** Returns the first cluster version whose sites can all decode these settings. */
    public static int getMinClusterVersion(IntervalStyle intervalStyle, DateOrder dateOrder) {
        return intervalStyle == IntervalStyle.SQL_STANDARD || dateOrder != DateOrder.MDY ? 3 : 1;
    }

    public byte[] getEncoding() {
        return encoding;
    }

    public int getByteCount() {
        return encoding.length;
    }

    public Fields getFields() {
        Fields decoded = fields;
        if (decoded == null) {
            decoded = decodeFields();
            fields = decoded;
        }
        return decoded;
    }

    @SuppressWarnings("EnumOrdinal")
    private Fields decodeFields() {
        ByteReader in = new ByteReader(encoding);
        String roleName = in.readString();
        String[] searchPath = new String[in.readVarInt()];
        Arrays.setAll(searchPath, _ -> in.readString());
        SqlTimeZone timeZone = SqlTimeZone.parse(in.readString());
        String text = in.readString();
        int[] parameterOids = readOids(in);
        List<@Nullable SqlType> declaredTypes = new ArrayList<>();
        for (int oid : parameterOids) {
            declaredTypes.add(Types.findByOid(oid));
        }
        int[] columnOids = readOids(in);
        IntervalStyle intervalStyle =
                in.hasRemaining() ? IntervalStyle.values()[in.readVarInt()] : IntervalStyle.POSTGRES;
        DateOrder dateOrder = in.hasRemaining() ? DateOrder.values()[in.readVarInt()] : DateOrder.MDY;
        return new Fields(
                roleName,
                List.of(searchPath),
                timeZone,
                intervalStyle,
                dateOrder,
                text,
                declaredTypes,
                parameterOids,
                columnOids,
                in.hasRemaining() ? in.readLong() : 0);
    }

    private static int[] readOids(ByteReader in) {
        int[] oids = new int[in.readVarInt()];
        Arrays.setAll(oids, _ -> in.readVarInt());
        return oids;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StatementDefinition definition && Arrays.equals(encoding, definition.encoding);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
