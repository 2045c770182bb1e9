package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The built-in types, with PostgreSQL's OIDs. */
public final class Types {
    private static final Map<Integer, SqlType> BY_OID = new TreeMap<>();
    private static final Map<String, SqlType> BY_NAME = new HashMap<>();
    private static final Map<Integer, SqlType> SUBTYPES_BY_OID = new HashMap<>();
    private static final Map<Integer, SqlType> BY_SUBTYPE_OID = new HashMap<>();

    public static final SqlType BOOL = define(16, 1000, "bool", TypeKind.BOOLEAN, 'B', 1, "boolean");
    public static final SqlType INT2 = define(21, 1005, "int2", TypeKind.INTEGER, 'N', 2, "smallint");
    public static final SqlType INT4 = define(23, 1007, "int4", TypeKind.INTEGER, 'N', 4, "integer", "int");
    public static final SqlType INT8 = define(20, 1016, "int8", TypeKind.INTEGER, 'N', 8, "bigint");
    public static final SqlType FLOAT4 = define(700, 1021, "float4", TypeKind.FLOAT, 'N', 4, "real");
    public static final SqlType FLOAT8 =
            define(701, 1022, "float8", TypeKind.FLOAT, 'N', 8, "double precision", "float");
    public static final SqlType NUMERIC = define(1700, 1231, "numeric", TypeKind.NUMERIC, 'N', -1, "decimal", "dec");
    public static final SqlType TEXT = define(25, 1009, "text", TypeKind.TEXT, 'S', -1);
    public static final SqlType VARCHAR = define(1043, 1015, "varchar", TypeKind.TEXT, 'S', -1, "character varying");
    /** {@code char(n)}, also spelled {@code character(n)}. */
    public static final SqlType BPCHAR = define(1042, 1014, "bpchar", TypeKind.PADDED_TEXT, 'S', -1, "character");

    public static final SqlType NAME = define(19, 1003, "name", TypeKind.TEXT, 'S', 64);
    /** The one-byte {@code "char"} of the system catalogs. */
    public static final SqlType CHAR = define(18, 1002, "char", TypeKind.TEXT, 'Z', 1);

    public static final SqlType BYTEA = define(17, 1001, "bytea", TypeKind.BYTEA, 'U', -1);
    public static final SqlType BIT = define(1560, 1561, "bit", TypeKind.BIT_STRING, 'V', -1);
    public static final SqlType VARBIT = define(1562, 1563, "varbit", TypeKind.BIT_STRING, 'V', -1, "bit varying");
    public static final SqlType INET = define(869, 1041, "inet", TypeKind.NETWORK, 'I', -1);
    public static final SqlType CIDR = define(650, 651, "cidr", TypeKind.NETWORK, 'I', -1);
    public static final SqlType DATE = define(1082, 1182, "date", TypeKind.DATE, 'D', 4);
    public static final SqlType TIME = define(1083, 1183, "time", TypeKind.TIME, 'D', 8, "time without time zone");
    public static final SqlType TIMESTAMP =
            define(1114, 1115, "timestamp", TypeKind.TIMESTAMP, 'D', 8, "timestamp without time zone");
    public static final SqlType TIMESTAMPTZ =
            define(1184, 1185, "timestamptz", TypeKind.TIMESTAMPTZ, 'D', 8, "timestamp with time zone");
    public static final SqlType INTERVAL = define(1186, 1187, "interval", TypeKind.INTERVAL, 'T', 16);
    public static final SqlType UUID = define(2950, 2951, "uuid", TypeKind.UUID, 'U', 16);
    public static final SqlType JSON = define(114, 199, "json", TypeKind.JSON, 'U', -1);
    public static final SqlType JSONB = define(3802, 3807, "jsonb", TypeKind.JSONB, 'U', -1);
    public static final SqlType OID = define(26, 1028, "oid", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType TID = define(27, 1010, "tid", TypeKind.ROW_KEY, 'U', 6);
    public static final SqlType XID = define(28, 1011, "xid", TypeKind.OBJECT_ID, 'U', 4);
    public static final SqlType XID8 = define(5069, 271, "xid8", TypeKind.OBJECT_ID, 'U', 8);
    public static final SqlType PG_LSN = define(3220, 3221, "pg_lsn", TypeKind.OBJECT_ID, 'U', 8);
    public static final SqlType REGPROC = define(24, 1008, "regproc", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType REGPROCEDURE = define(2202, 2207, "regprocedure", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType REGCLASS = define(2205, 2210, "regclass", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType REGTYPE = define(2206, 2211, "regtype", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType REGNAMESPACE = define(4089, 4090, "regnamespace", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType REGROLE = define(4096, 4097, "regrole", TypeKind.OBJECT_ID, 'N', 4);
    public static final SqlType PG_NODE_TREE = define(194, 0, "pg_node_tree", TypeKind.TEXT, 'Z', -1);
    public static final SqlType ACLITEM = define(1033, 1034, "aclitem", TypeKind.TEXT, 'U', 12);
    public static final SqlType INT2VECTOR = defineVector(22, "int2vector", INT2);
    public static final SqlType OIDVECTOR = defineVector(30, "oidvector", OID);
    public static final SqlType UNKNOWN = define(705, 0, "unknown", TypeKind.TEXT, 'X', -2);
    /** The record of unknown shape; see {@link SqlType#createRecord}. */
    public static final SqlType RECORD = define(2249, 2287, "record", TypeKind.RECORD, 'P', -1);

    public static final List<SqlType> MULTIRANGE_TYPES = List.of(
            defineRange(4451, 6150, "int4multirange", defineRange(3904, 3905, "int4range", INT4)),
            defineRange(4536, 6157, "int8multirange", defineRange(3926, 3927, "int8range", INT8)),
            defineRange(4532, 6151, "nummultirange", defineRange(3906, 3907, "numrange", NUMERIC)),
            defineRange(4533, 6152, "tsmultirange", defineRange(3908, 3909, "tsrange", TIMESTAMP)),
            defineRange(4534, 6153, "tstzmultirange", defineRange(3910, 3911, "tstzrange", TIMESTAMPTZ)),
            defineRange(4535, 6155, "datemultirange", defineRange(3912, 3913, "daterange", DATE)));

    public static final SqlType VOID = definePseudo(2278, "void");
    public static final SqlType TRIGGER = definePseudo(2279, "trigger");
    public static final SqlType ANY = definePseudo(2276, "any");
    public static final SqlType ANYELEMENT = definePseudo(2283, "anyelement");
    public static final SqlType ANYARRAY = definePseudo(2277, "anyarray");
    public static final SqlType ANYNONARRAY = definePseudo(2776, "anynonarray");
    public static final SqlType ANYENUM = definePseudo(3500, "anyenum");
    public static final SqlType ANYRANGE = definePseudo(3831, "anyrange");
    public static final SqlType ANYMULTIRANGE = definePseudo(4537, "anymultirange");
    public static final SqlType ANYCOMPATIBLE = definePseudo(5077, "anycompatible");
    public static final SqlType ANYCOMPATIBLEARRAY = definePseudo(5078, "anycompatiblearray");

    private Types() {}

    /** Returns the built-in type with this OID, or null. */
    public static @Nullable SqlType findByOid(int oid) {
        return BY_OID.get(oid);
    }

    /**
     * Returns the built-in type with this lower-case {@code typname} or standard name, or null. {@code char} is the
     * one-byte type: the parser maps the unquoted keyword to {@code bpchar}.
     */
    public static @Nullable SqlType findByName(String name) {
        return BY_NAME.get(name);
    }

    /** Returns the element type of a range type, or the range type of a multirange type. */
    public static SqlType getSubtype(SqlType type) {
        return Objects.requireNonNull(SUBTYPES_BY_OID.get(type.oid()), type.name());
    }

    /** The inverse of {@link #getSubtype}. Returns null if there is no such type. */
    public static @Nullable SqlType findBySubtype(SqlType subtype) {
        return BY_SUBTYPE_OID.get(subtype.oid());
    }

    /** Returns every built-in type, arrays included, in OID order. */
    public static List<SqlType> listAll() {
        return List.copyOf(BY_OID.values());
    }

    /** Validates and encodes the numbers in {@code varchar(20)}, {@code numeric(10, 2)} or {@code timestamp(3)}. */
    public static SqlType applyModifiers(SqlType type, List<Integer> modifiers) {
        if (modifiers.isEmpty()) {
            return type;
        }
        if (type.isArray()) {
            return applyModifiers(type.elementType(), modifiers).arrayType();
        }
        if (modifiers.size() > (type.isSameAs(NUMERIC) ? 2 : 1)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier");
        }
        int first = modifiers.getFirst();
        if (type.isSameAs(VARCHAR) || type.isSameAs(BPCHAR)) {
            return type.withModifier(checkModifier("length for type " + type.displayName(), first, 1, 10_485_760) + 4);
        }
        if (type.isSameAs(BIT) && first > BitStrings.MAX_FIXED_LENGTH) {
            throw SqlException.unsupported("bit(n) with n above " + BitStrings.MAX_FIXED_LENGTH);
        }
        if (type.kind() == TypeKind.BIT_STRING) {
            return type.withModifier(checkModifier("length for type " + type.displayName(), first, 1, 83_886_080));
        }
        if (type.isSameAs(NUMERIC)) {
            int scale = checkModifier("NUMERIC scale", modifiers.size() == 2 ? modifiers.get(1) : 0, -1000, 1000);
            return type.withModifier(
                    ((checkModifier("NUMERIC precision", first, 1, 1000) << 16) | (scale & 0x7FF)) + 4);
        }
        int precision = Math.min(6, checkModifier("precision", first, 0, Integer.MAX_VALUE));
        return switch (type.kind()) {
            case TIME, TIMESTAMP, TIMESTAMPTZ -> type.withModifier(precision);
            case INTERVAL -> type.withModifier(0x7FFF0000 | precision);
            default ->
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + type.name() + "\"");
        };
    }

    private static int checkModifier(String description, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    description + " " + value + " must be between " + minimum + " and " + maximum);
        }
        return value;
    }

    private static SqlType define(
            int oid, int arrayOid, String name, TypeKind kind, char category, int length, String... aliases) {
        SqlType type =
                register(new SqlType(oid, name, kind, category, length, arrayOid, -1, null, List.of(), List.of()));
        if (arrayOid != 0) {
            register(type.arrayType());
        }
        for (String alias : aliases) {
            BY_NAME.put(alias, type);
        }
        return type;
    }

    private static SqlType defineRange(int oid, int arrayOid, String name, SqlType subtype) {
        SqlType type = define(
                oid, arrayOid, name, subtype.kind() == TypeKind.RANGE ? TypeKind.MULTIRANGE : TypeKind.RANGE, 'R', -1);
        SUBTYPES_BY_OID.put(oid, subtype);
        BY_SUBTYPE_OID.put(subtype.oid(), type);
        return type;
    }

    private static SqlType definePseudo(int oid, String name) {
        return define(oid, 0, name, TypeKind.PSEUDO, 'P', 4);
    }

    private static SqlType defineVector(int oid, String name, SqlType element) {
        return register(new SqlType(oid, name, TypeKind.ARRAY, 'A', -1, 0, -1, element, List.of(), List.of()));
    }

    private static SqlType register(SqlType type) {
        BY_OID.put(type.oid(), type);
        BY_NAME.put(type.name(), type);
        return type;
    }
}
