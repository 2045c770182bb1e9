package dev.ordo.sql.bound;

import dev.ordo.sql.ast.Query.LockStrength;
import dev.ordo.sql.ast.Query.SetOperator;
import dev.ordo.sql.ast.Query.WaitPolicy;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** SELECT, VALUES or a set operation, with the clauses that apply to its whole result. */
public record BoundQuery(
        int id,
        @Nullable With with,
        Body body,
        List<SortKey> orderBy,
        @Nullable BoundExpression limit,
        @Nullable BoundExpression offset,
        List<LockingClause> locking)
        implements BoundStatement {
    @Override
    public List<SqlType.Field> listResultFields() {
        return body.listResultFields();
    }

    public BoundQuery withBody(Body newBody) {
        return new BoundQuery(id, with, newBody, orderBy, limit, offset, locking);
    }

    /** The part of a query that produces rows. */
    public sealed interface Body {
        List<SqlType.Field> listResultFields();
    }

    /**
     * One SELECT block.
     *
     * @param isDistinct plain DISTINCT; false with DISTINCT ON
     * @param groupingKeyOids the primary keys that groupBy covers, and that determine other columns which the query reads
     */
    public record Select(
            boolean isDistinct,
            List<BoundExpression> distinctOn,
            List<OutputColumn> columns,
            List<BoundFromItem> from,
            @Nullable BoundExpression where,
            List<BoundExpression> groupBy,
            List<Integer> groupingKeyOids,
            @Nullable BoundExpression having)
            implements Body {
        @Override
        public List<SqlType.Field> listResultFields() {
            return OutputColumn.listFields(columns);
        }

        public Select withColumns(List<OutputColumn> newColumns) {
            return new Select(isDistinct, distinctOn, newColumns, from, where, groupBy, groupingKeyOids, having);
        }

        public Select withoutDistinct() {
            return new Select(false, List.of(), columns, from, where, groupBy, groupingKeyOids, having);
        }
    }

    /** {@code VALUES (...), (...)}. The values of one column have one type. */
    public record Values(List<List<BoundExpression>> rows) implements Body {
        @Override
        public List<SqlType.Field> listResultFields() {
            List<BoundExpression> row = rows.getFirst();
            return IntStream.range(0, row.size())
                    .mapToObj(i ->
                            new SqlType.Field("column" + (i + 1), row.get(i).type()))
                    .toList();
        }
    }

    /** {@code left UNION [ALL] right}, INTERSECT or EXCEPT. It casts the rows of both sides to columnTypes. */
    public record SetOperation(
            SetOperator operator, boolean isAll, BoundQuery left, BoundQuery right, List<SqlType> columnTypes)
            implements Body {
        @Override
        public List<SqlType.Field> listResultFields() {
            List<SqlType.Field> fields = left.listResultFields();
            return IntStream.range(0, fields.size())
                    .mapToObj(i -> new SqlType.Field(fields.get(i).name(), columnTypes.get(i)))
                    .toList();
        }
    }

    /** One item of ORDER BY. */
    public record SortKey(BoundExpression value, boolean isDescending, boolean isNullsFirst) {}

    /** {@code FOR UPDATE [OF ranges] [NOWAIT | SKIP LOCKED]}. Empty rangeIds mean all ranges. */
    public record LockingClause(LockStrength strength, List<Integer> rangeIds, WaitPolicy waitPolicy) {
        /** Creates the error for a locked query in which a result row can stem from several rows of a table. */
        public static SqlException createRowMergingError() {
            return new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "FOR UPDATE and FOR SHARE are not allowed with DISTINCT, grouping or window functions");
        }

        public boolean locksRange(int rangeId) {
            return rangeIds.isEmpty() || rangeIds.contains(rangeId);
        }
    }
}
