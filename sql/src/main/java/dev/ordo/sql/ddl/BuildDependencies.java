package dev.ordo.sql.ddl;

import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Looks up all that a build can read of the catalog. Each site computes the build with the catalog of another moment, so the
 * transaction must conflict with any change of those parts.
 */
final class BuildDependencies {
    private BuildDependencies() {}

    static void recordLookups(DdlContext context, TableBuild build) {
        Catalog catalog = context.getCatalog();
        List<StoredTree> trees = new ArrayList<>(build.listTrees());
        for (Table ancestor : Partitions.lookUpBounds(catalog, build.target())) {
            trees.addAll(Objects.requireNonNull(ancestor.partitionKey()).listExpressions());
        }
        List<Routine> calledRoutines = lookUpDependencies(catalog, trees);
        if (calledRoutines.isEmpty()) {
            return;
        }
        // A body may name any of these, so all count as looked up.
        List.of(Routine.class, EnumDefinition.class).forEach(catalog::getObjects);
        List<Schema> schemas = catalog.getObjects(Schema.class);
        for (Routine routine : ReachableRoutines.listFrom(calledRoutines, catalog)) {
            var _ = lookUpDependencies(catalog, routine.listTrees());
            // It cannot read a relation, but it can use the types of its columns, or handle the error of its absence.
            Set<String> names = ReachableRoutines.listPossibleNames(routine);
            schemas.forEach(schema -> names.forEach(name -> catalog.hasRelationName(schema.oid(), name)));
            if (names.contains("execute")) {
                context.execution.reportCatalogRead();
            }
        }
    }

    /** Looks up the objects that trees use, and returns the routines among them. */
    private static List<Routine> lookUpDependencies(Catalog catalog, List<StoredTree> trees) {
        List<Routine> routines = new ArrayList<>();
        for (StoredTree tree : trees) {
            for (Dependency dependency : tree.getDependencies()) {
                if (catalog.findObject(dependency.oid()) instanceof Routine routine) {
                    routines.add(routine);
                }
            }
        }
        return routines;
    }
}
