package dev.ordo.sql.planner;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the STABLE routines in the checks and trigger conditions of a table may read. A snapshot for them takes memory for each written row. */
enum StableConditions {
    NONE,
    READ_OTHER_TABLES,
    MAY_READ_TARGET;

    private static final Pattern ESCAPED_IDENTIFIER = Pattern.compile("[\"&]\"");

    /** @param includesChecks false for a statement that only deletes rows */
    static StableConditions classify(Catalog catalog, Table table, boolean includesChecks) {
        List<Routine> calledRoutines = Partitions.listTree(catalog, table).stream()
                .flatMap(member -> Stream.concat(
                        member.checks().stream().filter(_ -> includesChecks).map(CheckConstraint::condition),
                        member.triggers().stream()
                                .filter(Trigger::isEnabled)
                                .flatMap(trigger -> Stream.ofNullable(trigger.condition()))))
                .flatMap(tree -> tree.getDependencies().stream())
                .flatMap(dependency -> (catalog.findObject(dependency.oid()) instanceof Routine routine
                                && routine.volatility() == Routine.Volatility.STABLE)
                        ? Stream.of(routine)
                        : Stream.empty())
                .distinct()
                .toList();
        if (calledRoutines.isEmpty()) {
            return NONE;
        }
        List<Routine> routines = ReachableRoutines.listFrom(calledRoutines, catalog);
        Set<String> names = routines.stream()
                .flatMap(routine -> ReachableRoutines.listPossibleNames(routine).stream())
                .collect(Collectors.toSet());
        List<StoredTree> trees = routines.stream()
                .flatMap(routine -> routine.listTrees().stream())
                .toList();
        // A view or a policy may read the target without the routine naming it.
        Stream<Relation> possibleReaders = Stream.<List<? extends Relation>>of(
                        Partitions.listTree(
                                catalog,
                                Partitions.listPathToRoot(catalog, table).getLast()),
                        catalog.getObjects(View.class),
                        catalog.getObjects(Table.class).stream()
                                .filter(other -> other.rowSecurity() != null)
                                .toList())
                .flatMap(List::stream);
        boolean mayReadTarget = names.contains("execute")
                || routines.stream()
                        .anyMatch(routine ->
                                ESCAPED_IDENTIFIER.matcher(routine.body()).find())
                || possibleReaders.anyMatch(relation -> names.contains(relation.name())
                        || trees.stream().anyMatch(tree -> tree.dependsOn(relation.oid())));
        return mayReadTarget ? MAY_READ_TARGET : READ_OTHER_TABLES;
    }
}
