package dev.ordo.transaction.commit;

import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.KeyDescription;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.DetachedContexts;
import dev.ordo.transaction.snapshot.LocalDatabase;

/** Names the table and the row of a contended key, by the latest catalog. */
public record ContendedKeys(LocalDatabase database, DetachedContexts contexts) {
    public KeyDescription describeKey(byte[] key) {
        if (CatalogKeys.isVersionKey(key)) {
            return new KeyDescription("pg_catalog", "(schema version)", 0);
        }
        return database.readLatest(
                BlockingMode.BLOCKING,
                latest -> contexts.runAsSystem(context -> database.sqlEngine.describeKey(key, latest, context)));
    }

    /** Returns whether the role may see the key that description shows: a key is table data. */
    boolean canSeeKey(String roleName, KeyDescription description) {
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        Role role = catalog.findRole(roleName);
        return role != null
                && (catalog.findObject(description.tableOid()) instanceof Table table
                        ? new AccessControl(catalog, role).canReadAllRows(table)
                        : role.isSuperuser());
    }
}
