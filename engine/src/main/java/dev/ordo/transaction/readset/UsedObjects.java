package dev.ordo.transaction.readset;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether a change of the catalog affects the statements that a transaction has run. */
public final class UsedObjects {
    private UsedObjects() {}

    /**
     * Returns whether statements mean the same in both catalogs.
     *
     * @param oids the dependencies of their plans, with the routines that have run and the sequences that have given values
     */
    public static boolean areUnchanged(
            Set<Integer> oids, Catalog before, Catalog after, Predicate<String> isBuiltinName) {
        Set<String> names = new HashSet<>();
        for (int oid : oids) {
            CatalogObject object = before.findObject(oid);
            if (!Objects.equals(object, after.findObject(oid))
                    || (object instanceof Table table && !Partitions.isHierarchyUnchanged(table, before, after))
                    || (object instanceof Table
                            && !before.getReferencingKeys(oid).equals(after.getReferencingKeys(oid)))) {
                return false;
            }
            if (object instanceof SchemaObject named) {
                names.add(named.name());
            }
        }
        return findCandidates(names, isBuiltinName, before).equals(findCandidates(names, isBuiltinName, after))
                && (oids.isEmpty() || after.getObjects(Role.class).containsAll(before.getObjects(Role.class)));
    }

    /** Returns the objects, with their schemas, that one of names or the call of a built-in function could denote. */
    private static Set<CatalogObject> findCandidates(
            Set<String> names, Predicate<String> isBuiltinName, Catalog catalog) {
        Set<CatalogObject> candidates = new HashSet<>();
        for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
            if (!(object instanceof SystemRelation)
                    && (names.contains(object.name())
                            || (object instanceof Routine && isBuiltinName.test(object.name())))) {
                candidates.add(object);
                candidates.add(catalog.getSchema(object.schemaOid()));
            }
        }
        return candidates;
    }
}
