package dev.ordo.sql.engine;

/**
 * A key in SQL terms.
 *
 * @param tableName the schema-qualified table, or the kind of a key that belongs to none
 * @param keyText such as {@code (trip_id, seat_no)=(7, 12)}
 * @param tableOid 0 if the key belongs to no table
 */
public record KeyDescription(String tableName, String keyText, int tableOid) {}
