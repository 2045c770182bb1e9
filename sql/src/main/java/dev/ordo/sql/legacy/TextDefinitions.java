package dev.ordo.sql.legacy;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import java.util.function.BooleanSupplier;

/** Does ahead of time the part of the {@link DefinitionMigration} that a catalog caches. */
public final class TextDefinitions {
    private TextDefinitions() {}

    /** Binds each definition that catalog stores as text, until isCanceled. */
    public static void bindAll(Catalog catalog, BooleanSupplier isCanceled) {
        for (SchemaObject object : catalog.listUnmigratedObjects()) {
            if (isCanceled.getAsBoolean()) {
                return;
            }
            object.listTrees().forEach(StoredTree::withoutSource);
        }
    }
}
