package dev.ordo.sql.catalog;

/** The text of COMMENT ON for a column of {@code objectOid}, or for the object itself if {@code columnId} is 0. */
public record Comment(int oid, int objectOid, int columnId, String text) implements CatalogObject {
    /** The columnId of a comment on a primary key or unique constraint, which has the oid of its index. */
    public static final int KEY_CONSTRAINT = -1;
}
