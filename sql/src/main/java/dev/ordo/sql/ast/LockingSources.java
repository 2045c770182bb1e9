package dev.ordo.sql.ast;

import org.jspecify.annotations.Nullable;

/** Finds the inner query whose locking clause makes a cursor skip rows. Any other may be evaluated again for each row. */
public final class LockingSources {
    private LockingSources() {}

    /** Returns the subquery or WITH query that is the only FROM item of query, if it has a locking clause and no other use. */
    public static @Nullable Query findLockingSource(Query query) {
        if (!(query.body() instanceof Query.Select select) || select.from().size() != 1) {
            return null;
        }
        Query source = switch (select.from().getFirst()) {
            case FromItem.Subquery subquery -> subquery.query();
            case FromItem.Relation relation
            when relation.name().schema() == null ->
                findSingleUseTable(query, relation.name().name());
            default -> null;
        };
        return source != null && !source.locking().isEmpty() ? source : null;
    }

    private static @Nullable Query findSingleUseTable(Query query, String name) {
        if (query.with() == null) {
            return null;
        }
        for (var table : query.with().expressions()) {
            if (table.name().equals(name)
                    && table.statement() instanceof Query source
                    && !source.locking().isEmpty()) {
                long useCount = SyntaxTrees.findAll(query, FromItem.Relation.class).stream()
                        .filter(relation -> relation.name().name().equals(name))
                        .count();
                return useCount == 1 ? source : null;
            }
        }
        return null;
    }
}
