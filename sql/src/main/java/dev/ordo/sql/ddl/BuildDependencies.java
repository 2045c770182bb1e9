package dev.ordo.sql.ddl;

import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import java.util.ArrayList;
import java.util.HashSet;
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
        Set<Integer> routineOids = new HashSet<>();
        boolean callsQuotedBody = false;
        for (int index = 0; index < trees.size(); index++) {
            for (Dependency dependency : trees.get(index).getDependencies()) {
                if (catalog.findObject(dependency.oid()) instanceof Routine routine && routineOids.add(routine.oid())) {
                    callsQuotedBody |= routine.findStandardBody(catalog) == null;
                    trees.addAll(routine.listTrees());
                }
            }
        }
        if (callsQuotedBody) {
            // Such a body may name any of these, so all count as looked up. One that names a relation ends the build.
            List.of(Routine.class, EnumDefinition.class, Schema.class).forEach(catalog::getObjects);
        }
    }
}
