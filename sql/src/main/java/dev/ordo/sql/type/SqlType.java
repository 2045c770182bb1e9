package dev.ordo.sql.type;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable SQL type with its type modifier. {@link Types} holds the built-in ones. Equality includes the modifier;
 * {@link #isSameAs} ignores it.
 *
 * @param name the {@code pg_type.typname}, such as {@code int4} or {@code _text}
 * @param category the {@code pg_type.typcategory}
 * @param length the {@code pg_type.typlen}: the size in bytes, or negative if it varies
 * @param arrayOid the OID of the array type with this element type, or 0
 * @param modifier the {@code atttypmod} in PostgreSQL's encoding, or -1; an array has that of its element
 * @param element the element type of an array, else null
 * @param labels the labels of an enum in sort order, else empty
 * @param fields the fields of a record whose shape is known, else empty
 */
public record SqlType(
        int oid,
        String name,
        TypeKind kind,
        char category,
        int length,
        int arrayOid,
        int modifier,
        @Nullable SqlType element,
        List<EnumLabel> labels,
        List<Field> fields) {
    private static final int MAX_FIELD_COUNT = 4000;
    private static final int MAX_RECORD_DEPTH = 16;

    /**
     * One field of a record type. In the row type of a relation, relationOid and columnId identify its column, and otherwise they
     * are 0. Record types are compared by structure, so equality ignores both.
     */
    public record Field(String name, SqlType type, int relationOid, int columnId) {
        public Field(String name, SqlType type) {
            this(name, type, 0, 0);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Field field && name.equals(field.name) && type.equals(field.type);
        }

        @Override
        public int hashCode() {
            return name.hashCode() * 31 + type.hashCode();
        }
    }

    /** Returns the relation whose row type this is, or 0. */
    public int findRelationOid() {
        return fields.isEmpty() ? 0 : fields.getLast().relationOid;
    }

    /** Creates a user-defined enum type. */
    public static SqlType createEnum(int oid, int arrayOid, String name, List<EnumLabel> labels) {
        List<EnumLabel> sorted = labels.stream()
                .sorted(Comparator.comparingLong(EnumLabel::sortKey))
                .toList();
        return new SqlType(oid, name, TypeKind.ENUM, 'E', 4, arrayOid, -1, null, sorted, List.of());
    }

    /** Creates the anonymous record type with these fields. */
    public static SqlType createRecord(List<Field> fields) {
        if (countFields(fields, 1) > MAX_FIELD_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS,
                    "record exceeds maxFieldCount=" + MAX_FIELD_COUNT + " or maxRecordDepth=" + MAX_RECORD_DEPTH);
        }
        return new SqlType(2249, "record", TypeKind.RECORD, 'P', -1, 2287, -1, null, List.of(), List.copyOf(fields));
    }

    /** Counts fields and their own fields, up to just above the limit. */
    private static int countFields(List<Field> fields, int depth) {
        int count = depth > MAX_RECORD_DEPTH ? MAX_FIELD_COUNT + 1 : fields.size();
        for (int i = 0; i < fields.size() && count <= MAX_FIELD_COUNT; i++) {
            SqlType type = fields.get(i).type;
            count += countFields(type.scalarType().fields, depth + 1);
        }
        return count;
    }

    /** Returns whether both types have one OID, whatever their modifiers. */
    public boolean isSameAs(SqlType other) {
        return oid == other.oid;
    }

    public boolean isArray() {
        return kind == TypeKind.ARRAY;
    }

    /** Returns whether this is the type of a string literal, NULL or parameter that has no type yet. */
    public boolean isUnknown() {
        return oid == Types.UNKNOWN.oid;
    }

    /** Returns the {@code pg_type.typispreferred}. */
    public boolean isPreferred() {
        return isSameAs(Types.TEXT)
                || isSameAs(Types.FLOAT8)
                || isSameAs(Types.OID)
                || isSameAs(Types.BOOL)
                || isSameAs(Types.VARBIT)
                || isSameAs(Types.INET)
                || isSameAs(Types.TIMESTAMPTZ)
                || isSameAs(Types.INTERVAL);
    }

    /** Returns the element type of this array type. */
    public SqlType elementType() {
        return requireNonNull(element, name);
    }

    /** Returns the element type of an array type, and any other type itself. */
    public SqlType scalarType() {
        return isArray() ? elementType() : this;
    }

    /** Returns whether this is a range or a multirange type. */
    public boolean isRangeCategory() {
        return category == 'R';
    }

    /** Returns the type of the values inside an array, a multirange or a range, and any other type itself. */
    public SqlType innermostType() {
        return isArray()
                ? elementType().innermostType()
                : isRangeCategory() ? Types.getSubtype(this).innermostType() : this;
    }

    /** Returns the subscript of the first element: 0 for int2vector and oidvector, else 1. */
    public int lowerBound() {
        return isSameAs(Types.INT2VECTOR) || isSameAs(Types.OIDVECTOR) ? 0 : 1;
    }

    /** Returns the array type with this element type. An array type returns itself, as {@code int[][]} is {@code int[]}. */
    public SqlType arrayType() {
        if (isArray()) {
            return this;
        }
        if (arrayOid == 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "could not find array type for data type " + displayName());
        }
        return new SqlType(arrayOid, "_" + name, TypeKind.ARRAY, 'A', -1, 0, modifier, this, List.of(), List.of());
    }

    /** Returns this type with an already encoded modifier; {@link Types#applyModifiers} encodes the SQL syntax. */
    public SqlType withModifier(int newModifier) {
        if (newModifier == modifier) {
            return this;
        }
        SqlType newElement = element == null ? null : element.withModifier(newModifier);
        return new SqlType(oid, name, kind, category, length, arrayOid, newModifier, newElement, labels, fields);
    }

    public SqlType withoutModifier() {
        return withModifier(-1);
    }

    /** Returns the declared length of a char or varchar, or the declared precision of a numeric or time type; else -1. */
    public int precision() {
        if (modifier < 0) {
            return -1;
        }
        return switch (kind) {
            case TEXT, PADDED_TEXT -> modifier - 4;
            case NUMERIC -> (modifier - 4) >> 16;
            case INTERVAL -> (short) modifier;
            default -> modifier;
        };
    }

    /** Returns the declared scale of a numeric that has a modifier. */
    public int scale() {
        return (((modifier - 4) & 0x7FF) ^ 1024) - 1024;
    }

    /** Returns the name for error messages, without the modifier: {@code character varying}. */
    public String displayName() {
        return scalarType().isSameAs(Types.BIT)
                ? (isArray() ? "bit[]" : name)
                : withoutModifier().toString();
    }

    /** Returns the name as {@code format_type} prints it: {@code character varying(20)}. */
    @Override
    public String toString() {
        if (isArray() && lowerBound() == 1) {
            return elementType() + "[]";
        }
        String suffix =
                precision() < 0 ? "" : "(" + precision() + (kind == TypeKind.NUMERIC ? "," + scale() : "") + ")";
        return switch (kind == TypeKind.ENUM ? "" : name) {
            case "bool" -> "boolean";
            case "int2" -> "smallint";
            case "int4" -> "integer";
            case "int8" -> "bigint";
            case "float4" -> "real";
            case "float8" -> "double precision";
            case "char", "any" -> '"' + name + '"';
            case "bit" -> suffix.isEmpty() ? "\"bit\"" : name + suffix; // Without quotes it would mean bit(1).
            case "varbit" -> "bit varying" + suffix;
            case "varchar" -> "character varying" + suffix;
            case "bpchar" -> "character" + suffix;
            case "time", "timestamp" -> name + suffix + " without time zone";
            case "timestamptz" -> "timestamp" + suffix + " with time zone";
            default -> name + suffix;
        };
    }
}
