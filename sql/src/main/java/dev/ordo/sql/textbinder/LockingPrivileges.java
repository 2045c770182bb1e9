package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.WithClause;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks UPDATE on the relations that a locking clause reaches, also through views and subqueries. They are bound already. */
final class LockingPrivileges {
    private final Binder binder;
    private final AccessControl access;
    private final List<String> searchPath;
    private final Predicate<String> isCommonTable;

    LockingPrivileges(Binder binder, Scope scope) {
        this(binder, binder.access, binder.searchPath, name -> scope.findCommonTable(name) != null);
    }

    private LockingPrivileges(
            Binder binder, AccessControl access, List<String> searchPath, Predicate<String> isCommonTable) {
        this.binder = binder;
        this.access = access;
        this.searchPath = searchPath;
        this.isCommonTable = isCommonTable;
    }

    /** Checks those of items whose alias is in lockedNames, or all of them if it is empty. */
    void checkItems(List<FromItem> items, List<String> lockedNames) {
        for (FromItem item : items) {
            switch (item) {
                case FromItem.Join join -> checkItems(List.of(join.left(), join.right()), lockedNames);
                case FromItem.Relation relation
                when isLocked(relation.alias(), relation.name().name(), lockedNames) -> checkRelation(relation.name());
                case FromItem.Subquery subquery
                when isLocked(subquery.alias(), "", lockedNames) -> checkQuery(subquery.query());
                default -> {}
            }
        }
    }

    private static boolean isLocked(FromItem.@Nullable Alias alias, String name, List<String> lockedNames) {
        return lockedNames.isEmpty() || lockedNames.contains(alias != null ? alias.name() : name);
    }

    private void checkRelation(QualifiedName name) {
        Relation relation = name.schema() == null && isCommonTable.test(name.name())
                ? null
                : binder.catalog.findRelation(name, searchPath);
        if (relation != null) {
            binder.checkVersionedPrivilege(access, relation, Privilege.UPDATE);
        }
        if (relation instanceof View view) {
            AccessControl owner = new AccessControl(
                    binder.catalog, binder.catalog.getRole(view.header().ownerOid()));
            new LockingPrivileges(binder, owner, view.searchPath(), _ -> false)
                    .checkQuery(Parser.parseQuery(view.queryText()));
        }
    }

    private void checkQuery(Query query) {
        WithClause with = query.with();
        if (query.body() instanceof Query.Select select) {
            Predicate<String> isOwnCommonTable = name -> with != null
                    && with.expressions().stream()
                            .anyMatch(table -> table.name().equals(name));
            new LockingPrivileges(binder, access, searchPath, isCommonTable.or(isOwnCommonTable))
                    .checkItems(select.from(), List.of());
        }
    }
}
