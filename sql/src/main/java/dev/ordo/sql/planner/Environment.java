package dev.ordo.sql.planner;

import com.google.common.base.Suppliers;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.executor.partition.PartitionTree;
import dev.ordo.sql.executor.table.EntryConstraint;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.function.FunctionRegistry;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What plans depend on: one version of the catalog and the site's built-in objects. Thread-safe. */
public final class Environment {
    private record ConditionsKey(int tableOid, StableConditions.Scope scope) {}

    private final Catalog catalog;
    private final FunctionRegistry functions;
    private final SiteObjects siteObjects;

    private final boolean isReplay;
    private final Map<Table, TableLayout> layouts = Collections.synchronizedMap(new IdentityHashMap<>());
    private final Map<Table, TableWriter> writers = Collections.synchronizedMap(new IdentityHashMap<>());

    private final Map<Integer, PartitionTree> partitionTreesByOid = new ConcurrentHashMap<>();
    private final Map<ConditionsKey, StableConditions> stableConditions = new ConcurrentHashMap<>();
    private final Supplier<Map<Integer, Table>> tablesByDeferrableStorageId =
            Suppliers.memoize(this::indexDeferrableKeys);

    public Environment(Catalog catalog, FunctionRegistry functions, SiteObjects siteObjects, boolean isReplay) {

        this.isReplay = isReplay;
        this.catalog = catalog;
        this.functions = functions;
        this.siteObjects = siteObjects;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns whether the plans are for replay, and so are restricted to the replayable subset. */
    public boolean isReplay() {
        return isReplay;
    }

    public FunctionRegistry getFunctions() {
        return functions;
    }

    public SiteObjects getSiteObjects() {
        return siteObjects;
    }

    public TableLayout getLayout(Table table) {
        return layouts.computeIfAbsent(table, TableLayout::new);
    }

    /** Returns the writer of a table of the catalog. */
    public TableWriter getWriter(Table table) {
        return writers.computeIfAbsent(table, _ -> TableCompiler.compileWriter(this, table, true));
    }

    public PartitionTree getPartitionTree(Table root) {
        return partitionTreesByOid.computeIfAbsent(
                root.oid(),
                _ -> new PartitionTree(
                        catalog, root, table -> TableCompiler.compileRouter(this, table, root), this::getWriter));
    }

    StableConditions getStableConditions(Table table, StableConditions.Scope scope) {
        return stableConditions.computeIfAbsent(
                new ConditionsKey(table.oid(), scope), _ -> StableConditions.classify(catalog, table, scope));
    }

    private Map<Integer, Table> indexDeferrableKeys() {
        Map<Integer, Table> tables = new HashMap<>();
        for (Table table : catalog.getObjects(Table.class)) {
            table.indexes().stream().filter(Index::isDeferrable).forEach(index -> tables.put(index.storageId(), table));
        }
        return tables;
    }

    /** Returns the deferrable constraint in whose index key lies, or null. */
    public @Nullable EntryConstraint findDeferrableKey(byte[] key) {
        int storageId = TableLayout.readStorageId(new ByteReader(key));
        Table table = tablesByDeferrableStorageId.get().get(storageId);
        return table == null
                ? null
                : getWriter(table).listEntryConstraints().stream()
                        .filter(constraint -> constraint.getIndex().storageId() == storageId)
                        .findFirst()
                        .orElseThrow();
    }
}
