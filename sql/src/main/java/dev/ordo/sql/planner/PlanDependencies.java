package dev.ordo.sql.planner;

import com.google.common.collect.Iterables;
import dev.ordo.sql.bound.Dependencies;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.View;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the catalog objects whose definitions decide the meaning of one plan, so that certification can check them. */
final class PlanDependencies {
    private final Catalog catalog;
    private final Set<Integer> oids = new LinkedHashSet<>();

    PlanDependencies(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Adds the {@link Dependencies} of the bound tree, and returns it. */
    <T> T addTree(T tree) {
        Dependencies.of(tree).forEach(dependency -> addObject(dependency.oid()));
        return tree;
    }

    /** Adds the object with oid, if the catalog stores one. The definition of an index is part of its table's. */
    void addObject(int oid) {
        if (oids.contains(oid)) {
            return;
        }
        CatalogObject object = catalog.findObject(oid);
        object = object != null ? object : catalog.findTableOfMember(oid);
        if (object != null
                && !(object instanceof SystemRelation)
                && oids.add(object.oid())
                && object instanceof Routine routine) {
            addObject(routine.returnRelationOid());
            routine.parameters().forEach(parameter -> addObject(parameter.relationOid()));
        }
    }

    boolean hasView() {
        return Iterables.any(oids, oid -> catalog.findObject(oid) instanceof View);
    }

    List<Integer> listOids() {
        return List.copyOf(oids);
    }
}
