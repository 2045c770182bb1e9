package dev.ordo.sql.bound;

import dev.ordo.sql.ast.DmlStatement.Overriding;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query or a statement that changes rows. */
public sealed interface BoundStatement permits BoundQuery, BoundStatement.Modification {
    @Nullable
    With with();

    /** Returns the name and type of each result column. */
    List<SqlType.Field> listResultFields();

    /** {@code WITH [RECURSIVE] tables}. */
    record With(boolean isRecursive, List<CommonTable> tables) {}

    /**
     * {@code name (columnNames) AS [MATERIALIZED] (statement)}.
     *
     * @param isSelfReferencing whether statement is a UNION whose right side reads this table
     */
    record CommonTable(
            int id,
            String name,
            List<String> columnNames,
            BoundStatement statement,
            boolean isMaterialized,
            boolean isSelfReferencing) {}

    /** A statement that changes the rows of a table. An empty returning list means no RETURNING. */
    sealed interface Modification extends BoundStatement {
        BoundFromItem.RelationRange table();

        List<OutputColumn> returning();

        @Override
        default List<SqlType.Field> listResultFields() {
            return OutputColumn.listFields(returning());
        }
    }

    /**
     * INSERT.
     *
     * @param targets one for each column of source
     * @param source null for DEFAULT VALUES
     */
    record Insert(
            @Nullable With with,
            BoundFromItem.RelationRange table,
            List<Target> targets,
            Overriding overriding,
            @Nullable BoundQuery source,
            @Nullable OnConflict onConflict,
            List<OutputColumn> returning)
            implements Modification {}

    /** UPDATE. */
    record Update(
            @Nullable With with,
            BoundFromItem.RelationRange table,
            List<Assignment> assignments,
            List<BoundFromItem> from,
            @Nullable BoundExpression where,
            List<OutputColumn> returning)
            implements Modification {}

    /** DELETE. */
    record Delete(
            @Nullable With with,
            BoundFromItem.RelationRange table,
            List<BoundFromItem> using,
            @Nullable BoundExpression where,
            List<OutputColumn> returning)
            implements Modification {}

    /**
     * A column that is assigned, or the member of it that subscripts select.
     *
     * @param type the type of that column or member. The assignment casts a column of a query to it
     */
    record Target(int relationOid, int columnId, List<BoundExpression> subscripts, SqlType type) {}

    /** {@code target = value}. With several targets, value is a subquery of the kind ROW. */
    record Assignment(List<Target> targets, BoundExpression value) {}

    /**
     * {@code ON CONFLICT [(keys) [WHERE keyPredicate] | ON CONSTRAINT] action}. The planner infers the indexes from keys.
     *
     * @param constraintOid the index that ON CONSTRAINT names, or 0
     * @param excludedRangeId the range of the row that was proposed for insertion
     * @param assignments empty for DO NOTHING
     */
    record OnConflict(
            List<BoundExpression> keys,
            @Nullable BoundExpression keyPredicate,
            int constraintOid,
            int excludedRangeId,
            List<Assignment> assignments,
            @Nullable BoundExpression where) {}

    /** {@code MERGE INTO table USING source ON condition clauses}. */
    record Merge(
            @Nullable With with,
            BoundFromItem.RelationRange table,
            BoundFromItem source,
            BoundExpression condition,
            List<MergeClause> clauses)
            implements Modification {
        @Override
        public List<OutputColumn> returning() {
            return List.of();
        }
    }

    /** {@code WHEN [NOT] MATCHED [AND condition] THEN action}. action changes one row, and is null for DO NOTHING. */
    record MergeClause(
            boolean isMatched,
            @Nullable BoundExpression condition,
            @Nullable Modification action) {}
}
