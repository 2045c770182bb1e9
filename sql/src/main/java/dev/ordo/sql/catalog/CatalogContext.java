package dev.ordo.sql.catalog;

import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.List;

/** The context in which functions that read the catalog are called. */
public interface CatalogContext extends FunctionContext {
    /** Returns the statement's catalog. */
    Catalog getCatalog();

    /** Returns the catalog whose definitions the client is shown. */
    default Catalog getDisplayedCatalog() {
        return getCatalog();
    }

    /** Returns the search path, with {@code $user} expanded. */
    List<String> getExpandedSearchPath();

    /** Returns the role whose privileges apply. */
    String getRoleName();

    /** Returns the statement's transaction. */
    KeyValueTransaction getTransaction();

    /** Reports that the result may depend on any object of the catalog. */
    default void reportCatalogRead() {}
}
