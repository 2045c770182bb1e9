package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.TableConstraint.Deferrability;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An ordered index, which may also be a PRIMARY KEY, UNIQUE or EXCLUDE constraint of the same name.
 *
 * @param predicate the condition of a partial index
 * @param deferral null unless it is a deferrable constraint, whose entries are stored like those of a non-unique index
 * @param hasZoneHistory whether release 0.3.0 has built or verified the entries with the historical offsets of MSK
 * @param functionRevision the revision in {@link FunctionRevisions} that has computed the entries, or 0 if none is recorded
 */
public record Index(
        int oid,
        String name,
        int storageId,
        Kind kind,
        List<Key> keys,
        @Nullable StoredTree predicate,
        State state,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Deferrability deferral,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasZoneHistory,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int functionRevision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Exclusion exclusion)
        implements TableMember {

    /** What created the index. */
    public enum Kind {
        PRIMARY_KEY,
        UNIQUE_CONSTRAINT,
        UNIQUE_INDEX,
        EXCLUSION_CONSTRAINT,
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
        READABLE,
        /** As {@link #WRITE_ONLY}, while the index is rebuilt after a change of its functions. It still refuses all duplicates. */
        OUTDATED
    }

    /**
     * One key: a column, or an expression if {@code columnId} is 0.
     *
     * @param type the type of the column or expression
     */
    public record Key(
            int columnId, @Nullable StoredTree expression, SqlType type, boolean descending, boolean nullsFirst) {}

    /** Returns the name that PostgreSQL derives from a key's {@code expression}. */
    public static String getKeyName(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference column -> column.name();
            case Expression.FunctionCall call -> call.name().name();
            default -> "expr";
        };
    }

    /** As the other overload, for a stored expression. */
    public static String getKeyName(StoredTree expression, Catalog catalog) {
        return switch (expression.decode(catalog)) {
            case BoundExpression.Call call
            when !call.function().isOperator() -> call.function().name();
            case BoundExpression.RoutineCall call ->
                catalog.getObject(call.routineOid(), Routine.class).name();
            case BoundExpression.Coalesce _ -> "coalesce";
            case BoundExpression.NullIf _ -> "nullif";
            default -> "expr";
        };
    }

    /** Returns whether no two rows have the same key, even within a transaction. That is false for a deferrable constraint. */
    public boolean isUnique() {
        return isDeclaredUnique() && deferral == null;
    }

    public boolean isDeclaredUnique() {
        return kind != Kind.PLAIN && kind != Kind.EXCLUSION_CONSTRAINT;
    }

    @Override
    public Deferrability deferrability() {
        return deferral == null ? Deferrability.NOT_DEFERRABLE : deferral;
    }

    public String getMethod() {
        return exclusion == null ? "btree" : exclusion.method();
    }

    public boolean isConstraint() {
        return kind == Kind.PRIMARY_KEY || kind == Kind.UNIQUE_CONSTRAINT || kind == Kind.EXCLUSION_CONSTRAINT;
    }

    /** Returns whether queries may use the index. */
    public boolean isReadable() {
        return state == State.READABLE && !hasOutdatedText();
    }

    /** Returns whether the index is in force, but rows may lack their correct entries. */
    public boolean isOutdated() {
        return state == State.OUTDATED || (state == State.READABLE && hasOutdatedText());
    }

    private boolean hasOutdatedText() {
        boolean isOutdated = hasOutdatedResults(predicate);
        for (int i = 0; i < keys.size(); i++) {
            isOutdated |= hasOutdatedResults(keys.get(i).expression);
        }
        return isOutdated;
    }

    private static boolean hasOutdatedResults(@Nullable StoredTree expression) {
        DefinitionText source = expression == null ? null : expression.findSource();
        return source != null && source.hasOutdatedResults();
    }

    /** Returns whether the first build has finished, so that clients can rely on the index. */
    public boolean isValid() {
        return state != State.WRITE_ONLY;
    }

    /** Returns a copy whose entries in newStorageId are all computed by the present functions. */
    public Index withNewEntries(int newStorageId) {
        return new Index(
                oid,
                name,
                newStorageId,
                kind,
                keys,
                predicate,
                state,
                deferral,
                false,
                getExpressions().isEmpty() ? 0 : FunctionRevisions.CURRENT,
                exclusion);
    }

    /** Returns a copy in which the mappers have replaced the expressions. */
    public Index mapExpressions(UnaryOperator<StoredTree> keyMapper, UnaryOperator<StoredTree> predicateMapper) {
        return withDefinition(
                keys.stream()
                        .map(key -> key.expression == null
                                ? key
                                : new Key(0, keyMapper.apply(key.expression), key.type, key.descending, key.nullsFirst))
                        .toList(),
                predicate == null ? null : predicateMapper.apply(predicate));
    }

    /** Returns the expressions of the keys, then the predicate. */
    public List<StoredTree> getExpressions() {
        List<StoredTree> expressions = new ArrayList<>();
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

    /** Returns the keys in the order of the definition. */
    public List<Key> getDeclaredKeys() {
        return exclusion == null ? keys : exclusion.toDeclaredOrder(keys);
    }

    /** Returns the column id of each declared key, 0 for an expression. */
    public List<Integer> getColumnIds() {
        return getDeclaredKeys().stream().map(Key::columnId).toList();
    }

    @Override
    public Index withName(String newName) {
        return new Index(
                oid,
                newName,
                storageId,
                kind,
                keys,
                predicate,
                state,
                deferral,
                hasZoneHistory,
                functionRevision,
                exclusion);
    }

    public Index withExclusion(Exclusion newExclusion) {
        return new Index(
                oid,
                name,
                storageId,
                kind,
                keys,
                predicate,
                state,
                deferral,
                hasZoneHistory,
                functionRevision,
                newExclusion);
    }

    public Index withKind(Kind newKind) {
        return new Index(
                oid,
                name,
                storageId,
                newKind,
                keys,
                predicate,
                state,
                deferral,
                hasZoneHistory,
                functionRevision,
                exclusion);
    }

    public Index withStorage(int newStorageId) {
        return new Index(
                oid,
                name,
                newStorageId,
                kind,
                keys,
                predicate,
                state,
                deferral,
                hasZoneHistory,
                functionRevision,
                exclusion);
    }

    public Index withDefinition(List<Key> newKeys, @Nullable StoredTree newPredicate) {
        return new Index(
                oid,
                name,
                storageId,
                kind,
                newKeys,
                newPredicate,
                state,
                deferral,
                hasZoneHistory,
                functionRevision,
                exclusion);
    }

    public Index withState(State newState) {
        return new Index(
                oid,
                name,
                storageId,
                kind,
                keys,
                predicate,
                newState,
                deferral,
                hasZoneHistory,
                functionRevision,
                exclusion);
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
                hasZoneHistory,
                functionRevision,
                exclusion);
    }
}
