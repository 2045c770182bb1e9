package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANYARRAY;
import static dev.ordo.sql.type.Types.ANYENUM;
import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.BPCHAR;
import static dev.ordo.sql.type.Types.BYTEA;
import static dev.ordo.sql.type.Types.CHAR;
import static dev.ordo.sql.type.Types.DATE;
import static dev.ordo.sql.type.Types.FLOAT4;
import static dev.ordo.sql.type.Types.FLOAT8;
import static dev.ordo.sql.type.Types.INT2;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.JSONB;
import static dev.ordo.sql.type.Types.NAME;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.OID;
import static dev.ordo.sql.type.Types.RECORD;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.TIME;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;

/** The six comparison operators of every ordered type. Operands of different types meet through implicit casts. */
final class ComparisonOperators {
    private ComparisonOperators() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(
                BOOL,
                INT2,
                INT4,
                INT8,
                FLOAT4,
                FLOAT8,
                NUMERIC,
                TEXT,
                BPCHAR,
                NAME,
                CHAR,
                BYTEA,
                DATE,
                TIME,
                TIMESTAMP,
                TIMESTAMPTZ,
                INTERVAL,
                Types.TID,
                Types.BIT,
                Types.VARBIT,
                Types.INET,
                Types.UUID,
                JSONB,
                OID,
                Types.XID,
                Types.XID8,
                Types.PG_LSN,
                ANYENUM,
                Types.ANYRANGE,
                Types.ANYMULTIRANGE,
                ANYARRAY)) {
            registerPair(all, type, type);
        }
        // Without these, a comparison with real would round the other operand to real.
        registerPair(all, FLOAT4, FLOAT8);
        registerPair(all, FLOAT8, FLOAT4);
        registerPair(all, RECORD, RECORD);
        all.define("pg_wal_lsn_diff", NUMERIC, Types.PG_LSN, Types.PG_LSN)
                .binary((Long left, Long right) -> BigDecimal.valueOf(left - right));
        all.addAlias("-", "pg_wal_lsn_diff");
    }

    private static void registerPair(Definitions all, SqlType left, SqlType right) {
        for (String symbol : List.of("=", "<>", "<", "<=", ">", ">=")) {
            all.define(symbol, BOOL, left, right).bind(types -> createBody(symbol, types.get(0), types.get(1)));
        }
    }

    private static FunctionBody.Binary createBody(String symbol, SqlType type, SqlType rightType) {
        if (type.kind() == TypeKind.RECORD) {
            checkRecordShapes(type, rightType);
        }
        boolean hasIdenticalEquals = type.kind() == TypeKind.INTEGER || type.kind() == TypeKind.TEXT;
        if (hasIdenticalEquals && symbol.equals("=")) {
            return (_, left, right) -> left.equals(right);
        }
        Comparator<Object> order = Values.getComparator(type);
        return switch (symbol) {
            case "=" -> (_, left, right) -> order.compare(left, right) == 0;
            case "<>" -> (_, left, right) -> order.compare(left, right) != 0;
            case "<" -> (_, left, right) -> order.compare(left, right) < 0;
            case "<=" -> (_, left, right) -> order.compare(left, right) <= 0;
            case ">" -> (_, left, right) -> order.compare(left, right) > 0;
            default -> (_, left, right) -> order.compare(left, right) >= 0;
        };
    }

    private static void checkRecordShapes(SqlType left, SqlType right) {
        if (!left.fields().stream()
                .map(field -> field.type().kind())
                .toList()
                .equals(right.fields().stream()
                        .map(field -> field.type().kind())
                        .toList())) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "cannot compare records with dissimilar columns");
        }
    }
}
