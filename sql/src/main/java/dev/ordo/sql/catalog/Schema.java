package dev.ordo.sql.catalog;

import java.util.List;

/** A namespace. */
public record Schema(int oid, String name, int ownerOid, List<Grant> grants) implements CatalogObject {
    public static final int PG_CATALOG_OID = 11;
    public static final int PUBLIC_OID = 2200;
    public static final int INFORMATION_SCHEMA_OID = 13000;

    /** Returns whether this is pg_catalog or information_schema. */
    public boolean isSystem() {
        return oid == PG_CATALOG_OID || oid == INFORMATION_SCHEMA_OID;
    }
}
