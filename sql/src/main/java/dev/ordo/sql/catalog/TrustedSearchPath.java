package dev.ordo.sql.catalog;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.ordo.sql.bound.Dependency;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a caller that lacks the privileges of role from replacing, through its search path, what the code of table names. */
public final class TrustedSearchPath {
    private final Catalog catalog;
    private final Table table;
    private final Role role;
    private volatile @Nullable Set<Integer> shadowingSchemaOids;

    public TrustedSearchPath(Catalog catalog, Table table, Role role) {
        this.catalog = catalog;
        this.table = table;
        this.role = role;
    }

    /** Returns searchPath without the schemas of caller and those with a doubtful namesake, or null if nothing has to be removed. */
    public @Nullable List<String> restrict(List<String> searchPath, AccessControl caller) {
        if (caller.canActAs(role.oid())) {
            return null;
        }
        Set<Integer> known = shadowingSchemaOids;
        Set<Integer> shadowingOids = known != null ? known : findShadowingSchemas();
        shadowingSchemaOids = shadowingOids;
        List<String> trusted = Catalog.expandSearchPath(searchPath, role.name()).stream()
                .filter(name -> {
                    Schema schema = catalog.findSchema(name);
                    return schema == null
                            || !(shadowingOids.contains(schema.oid())
                                    || (schema.oid() != table.schemaOid() && caller.canActAs(schema.ownerOid())));
                })
                .toList();
        return trusted.size() == searchPath.size() ? null : trusted;
    }

    /** Returns the schemas in which an owner without the privileges of role has an object that the code may name, and that another schema has too. */
    private Set<Integer> findShadowingSchemas() {
        List<Routine> routines = Stream.concat(
                        Partitions.listPathToRoot(catalog, table).stream().skip(1),
                        Partitions.listTree(catalog, table).stream())
                .flatMap(member -> Stream.concat(
                        member.triggers().stream().map(Trigger::routineOid),
                        member.listTrees().stream()
                                .flatMap(tree -> tree.getDependencies().stream())
                                .map(Dependency::oid)))
                .distinct()
                .flatMap(
                        oid -> catalog.findObject(oid) instanceof Routine routine ? Stream.of(routine) : Stream.empty())
                .toList();
        Set<String> names = ReachableRoutines.listFrom(routines, catalog).stream()
                .flatMap(routine -> ReachableRoutines.listPossibleNames(routine).stream())
                .collect(Collectors.toSet());
        Set<Integer> schemaOids = new HashSet<>();
        if (names.isEmpty()) {
            return schemaOids;
        }
        ListMultimap<String, SchemaObject> objectsByName = Multimaps.index(
                catalog.getObjects(SchemaObject.class).stream()
                        .filter(object -> names.contains(object.name()))
                        .toList(),
                SchemaObject::name);
        for (SchemaObject object : objectsByName.values()) {
            if (!(object instanceof SystemRelation)
                    && !new AccessControl(
                                    catalog, catalog.getRole(object.header().ownerOid()))
                            .canActAs(role.oid())
                    && objectsByName.get(object.name()).stream()
                            .anyMatch(other -> other.schemaOid() != object.schemaOid()
                                    && (other instanceof Routine) == (object instanceof Routine))) {
                schemaOids.add(object.schemaOid());
            }
        }
        return schemaOids;
    }
}
