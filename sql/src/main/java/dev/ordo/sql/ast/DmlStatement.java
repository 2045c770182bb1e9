package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query or a statement that changes rows. An empty {@code returning} list means no RETURNING. */
public sealed interface DmlStatement extends Statement
        permits Query, DmlStatement.Insert, DmlStatement.Update, DmlStatement.Delete, DmlStatement.Merge {

    /** Returns the statement's WITH clause. */
    @Nullable
    WithClause with();

    /**
     * INSERT.
     *
     * @param columns empty if the statement lists none
     * @param source null for DEFAULT VALUES
     */
    record Insert(
            @Nullable WithClause with,
            QualifiedName table,
            @Nullable String alias,
            List<InsertTarget> columns,
            Overriding overriding,
            @Nullable Query source,
            @Nullable OnConflict onConflict,
            List<SelectItem> returning)
            implements DmlStatement {}

    /** A column of INSERT, or the part of it that {@code subscripts} select. */
    record InsertTarget(SourcePosition position, String column, List<Expression> subscripts) {}

    /** UPDATE. */
    record Update(
            @Nullable WithClause with,
            QualifiedName table,
            @Nullable String alias,
            List<Assignment> assignments,
            List<FromItem> from,
            @Nullable Expression where,
            List<SelectItem> returning)
            implements DmlStatement {}

    /** DELETE. */
    record Delete(
            @Nullable WithClause with,
            QualifiedName table,
            @Nullable String alias,
            List<FromItem> using,
            @Nullable Expression where,
            List<SelectItem> returning)
            implements DmlStatement {}

    /** The OVERRIDING clause of INSERT. */
    enum Overriding {
        NONE,
        SYSTEM_VALUE,
        USER_VALUE
    }

    /**
     * {@code column = value}. The parser splits {@code (a, b) = (x, y)} into single assignments, so
     * several {@code columns} occur only with an {@link Expression.ScalarSubquery}.
     *
     * @param position that of the first column
     * @param subscripts select the part of the only column that is assigned; empty for all of it
     */
    record Assignment(SourcePosition position, List<String> columns, List<Expression> subscripts, Expression value) {
        public Assignment(SourcePosition position, List<String> columns, Expression value) {
            this(position, columns, List.of(), value);
        }
    }

    /**
     * {@code ON CONFLICT [(targets) [WHERE targetPredicate] | ON CONSTRAINT constraintName] action}.
     *
     * @param assignments empty for DO NOTHING
     */
    record OnConflict(
            List<Expression> targets,
            @Nullable Expression targetPredicate,
            @Nullable String constraintName,
            List<Assignment> assignments,
            @Nullable Expression where) {}

    /** {@code MERGE INTO table USING source ON condition clauses}. */
    record Merge(
            @Nullable WithClause with,
            QualifiedName table,
            @Nullable String alias,
            FromItem source,
            Expression condition,
            List<MergeClause> clauses)
            implements DmlStatement {}

    /** {@code WHEN [NOT] MATCHED [AND condition] THEN action}. action is null for DO NOTHING. */
    record MergeClause(
            boolean isMatched,
            @Nullable Expression condition,
            @Nullable DmlStatement action) {}
}
