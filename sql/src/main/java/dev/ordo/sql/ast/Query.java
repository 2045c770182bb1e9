package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * SELECT, VALUES or a set operation, with the clauses that apply to its whole result. {@code TABLE
 * t} is parsed as {@code SELECT * FROM t}, and FETCH FIRST as LIMIT.
 */
public record Query(
        @Nullable WithClause with,
        Body body,
        List<SortKey> orderBy,
        @Nullable Expression limit,
        @Nullable Expression offset,
        List<LockingClause> locking)
        implements DmlStatement {

    /** Creates a query that has only a body. */
    public static Query of(Body body) {
        return new Query(null, body, List.of(), null, null, List.of());
    }

    /** The part of a query that produces rows. */
    public sealed interface Body {}

    /**
     * One SELECT block.
     *
     * @param isDistinct plain DISTINCT; false with DISTINCT ON
     */
    public record Select(
            boolean isDistinct,
            List<Expression> distinctOn,
            List<SelectItem> items,
            List<FromItem> from,
            @Nullable Expression where,
            List<Expression> groupBy,
            @Nullable Expression having,
            List<NamedWindow> windows)
            implements Body {}

    /** {@code VALUES (...), (...)}. */
    public record Values(List<List<Expression>> rows) implements Body {}

    /** {@code left UNION [ALL] right}, INTERSECT or EXCEPT. */
    public record SetOperation(SetOperator operator, boolean isAll, Query left, Query right) implements Body {}

    /** The set operators. */
    public enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /** One item of a WINDOW clause. */
    public record NamedWindow(String name, WindowSpecification specification) {}

    /** {@code FOR UPDATE [OF tables] [NOWAIT | SKIP LOCKED]}; empty {@code tables} means all. */
    public record LockingClause(LockStrength strength, List<String> tables, WaitPolicy waitPolicy) {}

    /** The row lock modes. */
    public enum LockStrength {
        UPDATE,
        NO_KEY_UPDATE,
        SHARE,
        KEY_SHARE
    }

    /** What a locking clause does with a contended row. */
    public enum WaitPolicy {
        WAIT,
        NOWAIT,
        SKIP_LOCKED
    }
}
