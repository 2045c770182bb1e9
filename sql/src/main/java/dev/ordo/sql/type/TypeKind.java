package dev.ordo.sql.type;

/** The family of a type, which fixes the Java class of its values. Values are immutable; SQL NULL is Java null. */
public enum TypeKind {
    /** {@link Boolean}. */
    BOOLEAN,
    /** {@link Long}, for smallint, integer and bigint alike. */
    INTEGER,
    /** {@link Long}, for oid, xid and the reg types. */
    OBJECT_ID,
    /** {@link Double}; a real holds a double that a float represents exactly. */
    FLOAT,
    /** {@link java.math.BigDecimal} with a scale of at least 0. */
    NUMERIC,
    /** {@link String}, for text, varchar, name, "char" and unknown. */
    TEXT,
    /** {@link String} whose trailing spaces are insignificant: char(n). */
    PADDED_TEXT,
    /** {@code byte[]}. */
    BYTEA,
    /** A byte[] with one element, 0 or 1, for each bit. */
    BIT_STRING,
    /** The byte[] of a row's key in the keyspace. */
    ROW_KEY,
    /** A byte[] in the form of {@link NetworkAddress#encode}. */
    NETWORK,
    /** {@link Long}: days since 2000-01-01. The extreme long values are the infinities. */
    DATE,
    /** {@link Long}: microseconds since midnight. */
    TIME,
    /** {@link Long}: microseconds since 2000-01-01 00:00. The extreme long values are the infinities. */
    TIMESTAMP,
    /** {@link Long}: as {@link #TIMESTAMP}, in UTC. */
    TIMESTAMPTZ,
    /** {@link Interval}. */
    INTERVAL,
    /** {@link java.util.UUID}. */
    UUID,
    /** {@link Long}: the {@link EnumLabel#sortKey()} of the label. */
    ENUM,
    /** {@link String} that holds valid JSON. */
    JSON,
    /** {@link Jsonb}. */
    JSONB,
    /** {@link java.util.List} of nullable elements, one-dimensional. */
    ARRAY,
    /** {@link java.util.List} of nullable fields. */
    RECORD,
    /** {@link Range}. */
    RANGE,
    /** {@link java.util.List} of ranges, as {@link Multiranges} describes. */
    MULTIRANGE,
    /** void, whose value is the empty {@link String}, and the polymorphic types, which have no values. */
    PSEUDO
}
