package dev.ordo.sql.catalog;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out whether a search path makes the code of table use a relation or type that may stand in for the intended one. */
public final class Namesakes {
    private static final int MAX_CACHED_RESULT_COUNT = 1024;

    /** Each foreign key has its own instance, so a copy for each would take quadratic memory. */
    private static final LoadingCache<Catalog, Collection<Collection<SchemaObject>>> GROUPS_BY_CATALOG =
            CacheBuilder.newBuilder().weakKeys().maximumSize(4).build(CacheLoader.from(Namesakes::groupObjects));

    private record Caller(List<String> searchPath, int roleOid) {}

    private final Catalog catalog;
    private final Table table;
    private final Supplier<Collection<Collection<SchemaObject>>> groups = Suppliers.memoize(this::listGroups);

    /** The names that the code may use. They can take a traversal of the whole catalog, so they are needed only once a path selects a substitute. */
    private final Supplier<Set<String>> names;

    private final Map<Caller, Optional<SchemaObject>> substitutesByCaller = new ConcurrentHashMap<>();

    public Namesakes(Catalog catalog, Table table) {
        this(
                catalog,
                table,
                () -> ReachableRoutines.listSearchedNames(ReachableRoutines.listForTable(table, catalog), catalog));
    }

    Namesakes(Catalog catalog, Table table, Supplier<Set<String>> names) {
        this.names = Suppliers.memoize(names::get);
        this.catalog = catalog;
        this.table = table;
    }

    /**
     * Returns an object that searchPath selects among several of a name, although the schema of table and public do not, and whose owner
     * lacks the privileges of role. Returns null if there is none.
     */
    public @Nullable SchemaObject findSubstitute(List<String> searchPath, Role role) {
        if (substitutesByCaller.size() > MAX_CACHED_RESULT_COUNT) {
            substitutesByCaller.clear();
        }
        return substitutesByCaller
                .computeIfAbsent(
                        new Caller(List.copyOf(searchPath), role.oid()),
                        _ -> Optional.ofNullable(searchGroups(searchPath, role)))
                .orElse(null);
    }

    private @Nullable SchemaObject searchGroups(List<String> searchPath, Role role) {
        for (Collection<SchemaObject> group : groups.get()) {
            SchemaObject selected = select(group, Catalog.expandSearchPath(searchPath, role.name()), role);
            if (selected != null
                    && !selected.equals(select(group, catalog.getDefinitionSearchPath(table.schemaOid()), role))
                    && !new AccessControl(
                                    catalog, catalog.getRole(selected.header().ownerOid()))
                            .canActAs(role.oid())
                    && names.get().contains(selected.name())) {
                return selected;
            }
        }
        return null;
    }

    private @Nullable SchemaObject select(Collection<SchemaObject> group, List<String> searchPath, Role role) {
        return searchPath.stream()
                .filter(new AccessControl(catalog, role)::maySearchSchema)
                .flatMap(name -> group.stream()
                        .filter(object ->
                                catalog.getSchema(object.schemaOid()).name().equals(name)))
                .findFirst()
                .orElse(null);
    }

    /** Returns the relations and types that share a name, unless table has no code. */
    Collection<Collection<SchemaObject>> listGroups() {
        return ReachableRoutines.mayRunRoutine(table, catalog) ? GROUPS_BY_CATALOG.getUnchecked(catalog) : List.of();
    }

    private static Collection<Collection<SchemaObject>> groupObjects(Catalog catalog) {
        List<SchemaObject> objects = catalog.getObjects(SchemaObject.class).stream()
                .filter(object -> !(object instanceof Routine))
                .toList();
        return Multimaps.index(objects, SchemaObject::name).asMap().values().stream()
                .filter(group -> group.size() > 1)
                .toList();
    }
}
