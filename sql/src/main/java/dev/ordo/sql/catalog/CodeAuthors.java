package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionRegistry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the role for work that runs a table's code on behalf of its owner. The owners of its ancestors and partitions, and the holders
 * of TRIGGER, can have chosen some of that code. So the role is one whose privileges each of these authors has: the owner if possible.
 */
public final class CodeAuthors {
    private static final Set<String> UNPRIVILEGED_NAMES =
            Set.of("current_setting", "pg_trigger_depth", "current_user", "current_role", "session_user", "user");

    private final Catalog catalog;
    private final boolean firesTriggers;
    private final boolean countsBuiltinCalls;

    private CodeAuthors(Catalog catalog, boolean firesTriggers, boolean countsBuiltinCalls) {
        this.catalog = catalog;
        this.firesTriggers = firesTriggers;
        this.countsBuiltinCalls = countsBuiltinCalls;
    }

    /** Returns the role that evaluates the expressions of table, which may be a newer version than that of catalog. Raises 42501 if there is none. */
    public static Role getExpressionRole(Catalog catalog, Table table) {
        Role role = findRole(catalog, table, false);
        if (role == null) {
            throw SqlException.format(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "no role may run the functions of \"%s\", because unrelated owners of its partition hierarchy have chosen them",
                            table.name())
                    .withHint("Give the partition the owner of its partitioned table.");
        }
        return role;
    }

    /** Returns whether {@link #getExpressionRole} finds a role. */
    public static boolean hasExpressionRole(Catalog catalog, Table table) {
        return findRole(catalog, table, false) != null;
    }

    /**
     * Returns the role that builds index of partition in a restore, or null. A dump does not show which owner of the hierarchy has
     * chosen the index, so it is one whose privileges the owners of all its functions have.
     */
    public static @Nullable Role findRestoringRole(Catalog catalog, Table partition, Index index) {
        List<AccessControl> functionOwners =
                ReachableRoutines.selectRoutines(ReachableRoutines.listDependencies(index.getExpressions(), catalog))
                        .stream()
                        .map(routine -> new AccessControl(
                                catalog, catalog.getRole(routine.header().ownerOid())))
                        .toList();
        return Partitions.listPathToRoot(catalog, partition).stream()
                .map(table -> catalog.getRole(table.header().ownerOid()))
                .filter(role ->
                        !role.isSuperuser() && functionOwners.stream().allMatch(owner -> owner.canActAs(role.oid())))
                .findFirst()
                .orElse(null);
    }

    /** Returns the role that runs the expressions and BEFORE triggers of a referential action on table, or null if there is none. */
    public static @Nullable Role findActionRole(Catalog catalog, Table table) {
        return findRole(catalog, table, true);
    }

    private static @Nullable Role findRole(Catalog catalog, Table table, boolean firesTriggers) {
        List<Table> tables = Stream.concat(
                        Partitions.listPathToRoot(catalog, table).stream().skip(1),
                        firesTriggers ? Partitions.listTree(catalog, table).stream() : Stream.of(table))
                .toList();
        int ownerOid = table.header().ownerOid();
        if (tables.stream()
                .allMatch(member -> member.header().ownerOid() == ownerOid
                        && (!firesTriggers || member.triggers().isEmpty()))) {
            return catalog.getRole(ownerOid);
        }
        Role role = new CodeAuthors(catalog, firesTriggers, true).findCommonRole(ownerOid, tables);
        // No author is an administrator then, so no built-in function can do much.
        role = role != null ? role : new CodeAuthors(catalog, firesTriggers, false).findCommonRole(ownerOid, tables);
        return role != null || firesTriggers ? role : new CodeAuthors(catalog, false, true).findBoundsRole(table);
    }

    /** Returns the role for the partition keys of the ancestors of table, or null if there is none or table has code. Nothing else of theirs runs. */
    private @Nullable Role findBoundsRole(Table table) {
        if (hasCode(table, _ -> true, null)) {
            return null;
        }
        Set<Integer> authorOids = new LinkedHashSet<>();
        Partitions.listPathToRoot(catalog, table).stream()
                .dropWhile(ancestor -> Stream.ofNullable(ancestor.partitionKey())
                        .flatMap(key -> key.listExpressions().stream())
                        .noneMatch(this::callsFunction))
                .forEach(ancestor -> authorOids.add(ancestor.header().ownerOid()));
        return selectCommonRole(table.header().ownerOid(), authorOids);
    }

    private @Nullable Role findCommonRole(int ownerOid, List<Table> tables) {
        Set<Integer> authorOids = new LinkedHashSet<>();
        tables.forEach(table -> addAuthors(table, authorOids));
        return selectCommonRole(ownerOid, authorOids);
    }

    private @Nullable Role selectCommonRole(int ownerOid, Set<Integer> authorOids) {
        if (!authorOids.stream().allMatch(oid -> catalog.findObject(oid) instanceof Role)) {
            return null; // The author of a trigger has been dropped.
        }
        List<AccessControl> authors =
                authorOids.stream().map(this::createAccess).toList();
        return Stream.concat(Stream.of(ownerOid), authorOids.stream())
                .filter(oid -> authors.stream().allMatch(author -> author.canActAs(oid)))
                .findFirst()
                .map(catalog::getRole)
                .orElse(null);
    }

    private AccessControl createAccess(int roleOid) {
        return new AccessControl(catalog, catalog.getRole(roleOid));
    }

    private void addAuthors(Table table, Set<Integer> authorOids) {
        List<Table> path = Partitions.listPathToRoot(catalog, table);
        if (hasCode(table, _ -> true, null)) {
            path.stream()
                    .skip(1)
                    .forEach(ancestor -> authorOids.add(ancestor.header().ownerOid()));
        }
        if (hasCode(
                table, oid -> Partitions.findParentMemberOid(table, oid) == 0, path.size() > 1 ? path.get(1) : null)) {
            authorOids.add(table.header().ownerOid());
        }
        for (Trigger trigger : listTriggers(table, _ -> true)) {
            if (trigger.authorOid() != 0) {
                authorOids.add(trigger.authorOid());
            } else if (callsStatefulFunction(trigger.condition())) {
                catalog.getObjects(Role.class).stream()
                        .filter(role -> createAccess(role.oid()).hasPrivilege(table, Privilege.TRIGGER))
                        .forEach(role -> authorOids.add(role.oid()));
            }
            // Neither a dump nor an earlier cluster version records the author.
            Stream.concat(
                            trigger.timing() == TriggerTiming.BEFORE ? Stream.of(trigger.routineOid()) : Stream.empty(),
                            Stream.ofNullable(trigger.condition())
                                    .flatMap(condition -> condition.getDependencies().stream())
                                    .map(Dependency::oid))
                    .forEach(oid -> {
                        if (catalog.findObject(oid) instanceof Routine routine
                                && createAccess(routine.header().ownerOid()).hasPrivilege(table, Privilege.TRIGGER)) {
                            authorOids.add(routine.header().ownerOid());
                        }
                    });
        }
    }

    /** Returns the triggers that run within a statement. An AFTER trigger runs later, as the role that has caused the action. */
    private List<Trigger> listTriggers(Table table, IntPredicate isSelected) {
        return table.triggers().stream()
                .filter(trigger -> firesTriggers
                        && trigger.isEnabled()
                        && isSelected.test(trigger.oid())
                        && (trigger.timing() == TriggerTiming.BEFORE || callsFunction(trigger.condition())))
                .toList();
    }

    /** Returns whether table calls a function in its key, in a member whose oid isSelected, or in a column's expression that parent lacks. */
    private boolean hasCode(Table table, IntPredicate isSelected, @Nullable Table parent) {
        return !listTriggers(table, isSelected).isEmpty()
                || Stream.<Stream<@Nullable StoredTree>>of(
                                table.checks().stream()
                                        .filter(check -> isSelected.test(check.oid()))
                                        .map(CheckConstraint::condition),
                                table.indexes().stream()
                                        .filter(index -> isSelected.test(index.oid()))
                                        .flatMap(index -> index.getExpressions().stream()),
                                Stream.ofNullable(table.partitionKey()).flatMap(key -> key.listExpressions().stream()),
                                table.columns().stream()
                                        .filter(_ -> parent == null)
                                        .map(Column::generation),
                                table.columns().stream()
                                        .filter(column -> firesTriggers && !hasDefaultOf(column, parent))
                                        .map(Column::defaultValue))
                        .flatMap(trees -> trees)
                        .anyMatch(this::callsFunction);
    }

    private static boolean hasDefaultOf(Column column, @Nullable Table parent) {
        Column inherited = parent == null ? null : parent.findColumn(column.name());
        return inherited != null && Objects.equals(inherited.defaultValue(), column.defaultValue());
    }

    /** Returns whether tree calls a built-in function of sequences, sessions, catalogs or the cluster, whose effect depends on privileges. */
    private boolean callsStatefulFunction(@Nullable StoredTree tree) {
        return tree != null
                && BoundTrees.findAll(tree.decode(catalog), BoundExpression.Call.class).stream()
                        .map(BoundExpression.Call::function)
                        .anyMatch(function -> !function.isOperator()
                                && !UNPRIVILEGED_NAMES.contains(function.name())
                                && FunctionRegistry.getBuiltin()
                                        .getOverloads(function.name())
                                        .isEmpty());
    }

    private boolean callsFunction(@Nullable StoredTree tree) {
        return tree != null
                && (tree.getDependencies().stream()
                                .anyMatch(dependency -> catalog.findObject(dependency.oid()) instanceof Routine)
                        || (countsBuiltinCalls
                                && BoundTrees.findAll(tree.decode(catalog), BoundExpression.Call.class).stream()
                                        .anyMatch(call -> !call.function().isOperator())));
    }
}
