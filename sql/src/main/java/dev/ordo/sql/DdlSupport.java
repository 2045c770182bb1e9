package dev.ordo.sql;

import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.SqlType;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The binder and the row storage, as one DDL statement uses them in its transaction. A row is parallel to {@link
 * Table#columns}. A table argument need not be in the catalog argument yet.
 */
public interface DdlSupport {
    /** The role of an expression, which decides what it may contain and which type it is coerced to. */
    enum ExpressionKind {
        /** No columns. */
        DEFAULT,
        /** Columns. */
        CHECK,
        /** Columns and immutable functions: an index key or predicate, or a generated column. */
        IMMUTABLE,
        /** Columns and subqueries. */
        POLICY,
        /** The records OLD and NEW. Such an expression can be bound, but not evaluated on a row. */
        TRIGGER_CONDITION
    }

    /** A compiled expression on the rows of one table. */
    interface RowExpression {

        /** Returns whether two evaluations on the same row within a statement may differ. */
        boolean isVolatile();

        /** Returns whether it casts a text to an interval, which depends on IntervalStyle. */
        boolean parsesInterval();

        /** Returns whether it has the same value on a row in every session. */
        boolean isImmutable();

        /** Evaluates the expression. */
        @Nullable
        Object evaluate(@Nullable Object[] row);
    }

    /** Binds expression for the session, with an assignment cast to targetType unless that is null. Its literals get their values now. */
    BoundExpression analyzeExpression(
            Catalog catalog,
            @Nullable Table table,
            Expression expression,
            ExpressionKind kind,
            @Nullable SqlType targetType);

    /** Returns whether {@link #analyzeExpression} takes the value of a literal from the clock or from a setting of the session. */
    boolean hasSessionDependentLiteral(
            Catalog catalog, Table table, Expression expression, ExpressionKind kind, SqlType targetType);

    /** As {@link #analyzeExpression}, for a stored expression that was printed with its schemas. It checks no privilege. */
    BoundExpression analyzeQualifiedExpression(
            Catalog catalog, Table table, Expression expression, ExpressionKind kind, @Nullable SqlType targetType);

    /** As {@link #analyzeExpression}, for a query, or for a statement in the standard body of routine. */
    BoundStatement analyzeStatement(Catalog catalog, DmlStatement statement, @Nullable Routine routine);

    RowExpression compileExpression(Catalog catalog, Table table, BoundExpression expression);

    /** Returns the catalog as it is stored, in which the types of all objects have the current enum labels. */
    Catalog loadCatalog();

    /** Runs query and passes its rows to consumer. */
    void runQuery(Catalog catalog, Query query, Consumer<@Nullable Object[]> consumer);

    /** Parses the body of routine. */
    void validateRoutine(Catalog catalog, Routine routine);

    /** Passes the rows of table to consumer, in key order. */
    void scanRows(Catalog catalog, Table table, Consumer<@Nullable Object[]> consumer);

    /** As {@link #scanRows}, for up to rowCount rows. startKey and the result are as in {@link #backfillIndex}. */
    byte @Nullable [] scanRowBatch(
            Catalog catalog,
            Table table,
            byte @Nullable [] startKey,
            int rowCount,
            Consumer<@Nullable Object[]> consumer);

    /** Returns the highest key of a row of table, or null if it is empty. */
    byte @Nullable [] findLastRowKey(Table table);

    /** Returns a consumer that checks foreignKey on the rows of table that it is given. */
    Consumer<@Nullable Object[]> openForeignKeyChecker(Catalog catalog, Table table, ForeignKey foreignKey);

    /** Returns the same services with reads that stay out of the read set. */
    DdlSupport withUnrecordedReads();

    /** Returns whether table has more than rowCount rows, and reads no more than that. */
    boolean hasMoreRowsThan(Table table, int rowCount);

    /** Returns a writer of complete rows, which enforces NOT NULL, CHECK and unique indexes but no foreign key. */
    Consumer<@Nullable Object[]> openRowWriter(Catalog catalog, Table table);

    /**
     * Writes the entries of index for up to rowCount rows of table. An entry that already exists is kept.
     *
     * @param startKey null for the first rows, then the result of the previous call
     * @return the key to continue at, or null after the last row
     */
    byte @Nullable [] backfillIndex(
            Catalog catalog, Table table, Index index, byte @Nullable [] startKey, int rowCount);

    /** Returns whether the session's time zone affects the entry of a row that {@link #backfillIndex} would process. */
    boolean dependsOnTimeZone(Catalog catalog, Table table, Index index, byte @Nullable [] startKey, int rowCount);

    /** Checks foreignKey on all rows of table. The referenced table is table itself or is in catalog. */
    void validateForeignKey(Catalog catalog, Table table, ForeignKey foreignKey);

    /** Raises 23514 if a row of partition is outside its bounds or those of an ancestor. */
    void validatePartitionBounds(Catalog catalog, Table partition);

    /** Raises 23503 if foreignKey, which refers to an ancestor of partition, refers to one of its rows. */
    void checkUnreferenced(Catalog catalog, Table partition, ForeignKey foreignKey);

    /** Deletes all rows or index entries stored under storageId. */
    void deleteStorage(int storageId);

    /** Fires the TRUNCATE triggers of table, and returns whether they have changed the catalog. */
    boolean fireTruncateTriggers(Table table, TriggerTiming timing);

    /** Raises 0A000 if a routine that oldCatalog lacks captures a call in another role's {@link Routine#hasAmbiguousBody} body. */
    void checkAmbiguousBodies(Catalog oldCatalog, Catalog catalog);

    /** Passes the rows of query, which is stored in view, to consumer. It runs as the owner of view. */
    void runQueryAsOwner(Catalog catalog, Table view, BoundQuery query, Consumer<@Nullable Object[]> consumer);

    /**
     * Returns the oids of the sequences on which the statement's functions and triggers have begun setval, and {@link
     * dev.ordo.sql.catalog.CatalogEditor#ANY_OID} if they have begun DDL.
     */
    Set<Integer> listNestedCatalogChanges();
}
