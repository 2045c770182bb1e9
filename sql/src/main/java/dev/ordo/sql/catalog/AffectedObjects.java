package dev.ordo.sql.catalog;

import com.google.common.collect.Iterables;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the objects whose meaning changes with an enum or a role, although their own definitions do not change. */
final class AffectedObjects {
    private AffectedObjects() {}

    /** Returns enumOids, and the oids of all objects that use one of them, also through other objects. catalog must be migrated. */
    static Set<Integer> listEnumUsers(Catalog catalog, Set<Integer> enumOids) {
        return findClosure(
                enumOids,
                Iterables.<SchemaObject>concat(
                        catalog.getObjects(Table.class),
                        catalog.getObjects(View.class),
                        catalog.getObjects(Routine.class)),
                AffectedObjects::streamUsedOids);
    }

    /** Returns roleOids, and the oids of their direct and indirect members. */
    static Set<Integer> listMembers(Catalog catalog, Set<Integer> roleOids) {
        return findClosure(roleOids, catalog.getObjects(Role.class), role -> role.memberOf().stream());
    }

    /** Returns whether the privileges of one of roleOids can matter to a session that has none of these roles. */
    static boolean hasOwnerOrAuthor(Catalog catalog, Set<Integer> roleOids) {
        return catalog.getObjects(SchemaObject.class).stream()
                .anyMatch(object -> roleOids.contains(object.header().ownerOid())
                        || (object instanceof Table table
                                && table.triggers().stream().anyMatch(trigger -> mayHaveAuthor(trigger, roleOids))));
    }

    /** {@link CodeAuthors} may ascribe a condition without a recorded author to any role. */
    private static boolean mayHaveAuthor(Trigger trigger, Set<Integer> roleOids) {
        return trigger.authorOid() != 0 ? roleOids.contains(trigger.authorOid()) : trigger.condition() != null;
    }

    private static <T extends CatalogObject> Set<Integer> findClosure(
            Set<Integer> initialOids, Iterable<T> objects, Function<T, Stream<Integer>> usedOids) {
        Map<Integer, List<Integer>> usersByOid = new HashMap<>();
        for (T object : objects) {
            usedOids.apply(object)
                    .distinct()
                    .forEach(oid -> usersByOid
                            .computeIfAbsent(oid, _ -> new ArrayList<>())
                            .add(object.oid()));
        }
        Set<Integer> closure = new HashSet<>();
        Deque<Integer> pendingOids = new ArrayDeque<>(initialOids);
        while (!pendingOids.isEmpty()) {
            int oid = pendingOids.remove();
            if (closure.add(oid)) {
                pendingOids.addAll(usersByOid.getOrDefault(oid, List.of()));
            }
        }
        return closure;
    }

    private static Stream<Integer> streamUsedOids(SchemaObject object) {
        Stream<SqlType> types = switch (object) {
            case Relation relation -> relation.columns().stream().map(Column::type);
            case Routine routine ->
                Stream.concat(
                        Stream.of(routine.returnType()),
                        routine.parameters().stream().map(Routine.Parameter::type));
            default -> Stream.empty();
        };
        return Stream.concat(
                types.flatMap(AffectedObjects::streamTypeOids),
                object.listTrees().stream()
                        .flatMap(tree -> tree.getDependencies().stream())
                        .map(dependency -> dependency.oid()));
    }

    private static Stream<Integer> streamTypeOids(SqlType type) {
        SqlType scalarType = type.scalarType();
        return Stream.concat(
                Stream.of(scalarType.oid()),
                scalarType.fields().stream().flatMap(field -> streamTypeOids(field.type())));
    }
}
