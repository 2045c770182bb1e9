package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TableConstraint.Deferrability;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ordered index, which may also be a PRIMARY KEY or UNIQUE constraint of the same name.
 *
 * @param predicate the condition of a partial index
 * @param deferral null unless it is a deferrable constraint, whose entries are stored like those of a non-unique index
 * @param hasZoneHistory whether the index is known to have been built with the historical offsets of MSK
 */
public record Index(
        int oid,
        String name,
        int storageId,
        Kind kind,
        List<Key> keys,
        @Nullable SourceExpression predicate,
        State state,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Deferrability deferral,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasZoneHistory)
        implements TableMember {

    /** What created the index. */
    public enum Kind {
        PRIMARY_KEY,
        UNIQUE_CONSTRAINT,
        UNIQUE_INDEX,
        PLAIN
    }

    /** The progress of the index build. */
    public enum State {
        /**
         * Writers maintain the index and enforce uniqueness, but older rows may lack entries. Such
         * a row may have the same unique key as an indexed row, so a writer removes an entry only
         * if the entry refers to the row being changed.
         */
        WRITE_ONLY,
        /** The index is complete. */
        READABLE
    }

    /**
     * One key: a column, or an expression if {@code columnId} is 0.
     *
     * @param type the type of the column or expression
     */
    public record Key(
            int columnId,
            @Nullable SourceExpression expression,
            SqlType type,
            boolean descending,
            boolean nullsFirst) {}

    /** Returns the name that PostgreSQL derives from a key's {@code expression}. */
    public static String getKeyName(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference column -> column.name();
            case Expression.FunctionCall call -> call.name().name();
            default -> "expr";
        };
    }

    /** Returns whether no two rows have the same key, even within a transaction. That is false for a deferrable constraint. */
    public boolean isUnique() {
        return kind != Kind.PLAIN && deferral == null;
    }

    @Override
    public Deferrability deferrability() {
        return deferral == null ? Deferrability.NOT_DEFERRABLE : deferral;
    }

    public boolean isConstraint() {
        return kind == Kind.PRIMARY_KEY || kind == Kind.UNIQUE_CONSTRAINT;
    }

    /** Returns whether queries may use the index. */
    public boolean isReadable() {
        return state == State.READABLE;
    }

    /** Returns whether the entries may be those of release 0.1.0, in which the time zone MSK was always UTC+3. */
    public boolean mayBeOutdated(Catalog catalog) {
        return !hasZoneHistory
                && getExpressions().stream().anyMatch(expression -> ZoneDependence.mayUseMsk(expression, catalog));
    }

    public Index withZoneHistory() {
        return new Index(oid, name, storageId, kind, keys, predicate, state, deferral, true);
    }

    /** Returns the expressions of the keys, then the predicate. */
    public List<SourceExpression> getExpressions() {
        List<SourceExpression> expressions = new ArrayList<>();
        for (Key key : keys) {
            if (key.expression() != null) {
                expressions.add(key.expression());
            }
        }
        if (predicate != null) {
            expressions.add(predicate);
        }
        return expressions;
    }

    /** Returns the column id of each key, 0 for an expression. */
    public List<Integer> getColumnIds() {
        return keys.stream().map(Key::columnId).toList();
    }

    @Override
    public Index withName(String newName) {
        return new Index(oid, newName, storageId, kind, keys, predicate, state, deferral, hasZoneHistory);
    }

    public Index withKind(Kind newKind) {
        return new Index(oid, name, storageId, newKind, keys, predicate, state, deferral, hasZoneHistory);
    }

    public Index withStorage(int newStorageId) {
        return new Index(oid, name, newStorageId, kind, keys, predicate, state, deferral, hasZoneHistory);
    }

    public Index withDefinition(List<Key> newKeys, @Nullable SourceExpression newPredicate) {
        return new Index(oid, name, storageId, kind, newKeys, newPredicate, state, deferral, hasZoneHistory);
    }

    public Index withState(State newState) {
        return new Index(oid, name, storageId, kind, keys, predicate, newState, deferral, hasZoneHistory);
    }

    public Index withDeferrability(Deferrability deferrability) {
        return new Index(
                oid,
                name,
                storageId,
                kind,
                keys,
                predicate,
                state,
                deferrability == Deferrability.NOT_DEFERRABLE ? null : deferrability,
                hasZoneHistory);
    }
}
