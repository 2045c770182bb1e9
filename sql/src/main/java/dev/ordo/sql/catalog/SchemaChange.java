package dev.ordo.sql.catalog;

/**
 * An index build or constraint validation that spans several transactions and has not finished.
 *
 * @param targetOid the write-only index or the unvalidated constraint
 * @param columnId the column of SET NOT NULL, otherwise 0
 */
public record SchemaChange(int oid, Kind kind, int tableOid, int targetOid, int columnId) implements CatalogObject {
    /** The statement that the change executes. */
    public enum Kind {
        CREATE_INDEX,
        ADD_CONSTRAINT,
        VALIDATE_CONSTRAINT,
        SET_NOT_NULL
    }
}
