package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CREATE INDEX, and the definition of the indexes behind constraints. */
final class IndexCommands {

    private static final int MAX_KEY_COUNT = 32;

    private final DdlContext context;

    IndexCommands(DdlContext context) {
        this.context = context;
    }

    void createIndex(DdlStatement.CreateIndex statement) {
        Table table = context.getStoredRelationForChange(statement.table());
        Index index = defineIndex(table, statement);
        if (index != null) {
            new ConstraintCommands(context).completeMember(table, index);
        }
    }

    /** Returns the write-only index, which is not yet in {@code table}, or null if IF NOT EXISTS skips it. */
    @Nullable
    Index defineIndex(Table table, DdlStatement.CreateIndex statement) {
        String name = statement.name() != null ? statement.name() : generateName(table, statement.elements(), "idx");
        if (!context.checkRelationName(table.schemaOid(), name, statement.ifNotExists())) {
            return null;
        }
        List<Index.Key> keys = statement.elements().stream()
                .map(element -> createKey(table, element))
                .toList();
        StoredTree predicate = preparePredicate(table, statement.predicate());
        return defineIndex(
                table, name, statement.isUnique() ? Index.Kind.UNIQUE_INDEX : Index.Kind.PLAIN, keys, predicate);
    }

    Index defineIndex(Table table, String name, Index.Kind kind, List<Index.Key> keys, @Nullable StoredTree predicate) {
        context.checkRelationName(table.schemaOid(), name, false);
        if (keys.size() > MAX_KEY_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "cannot use more than " + MAX_KEY_COUNT + " columns in an index");
        }
        Index index = new Index(
                context.editor.allocateOid(),
                name,
                context.editor.allocateStorageId(),
                kind,
                keys,
                predicate,
                Index.State.WRITE_ONLY,
                null,
                false,
                0,
                null);
        return index.withNewEntries(index.storageId());
    }

    String generateName(Table table, List<DdlStatement.IndexElement> elements, String suffix) {
        return NameGenerator.generateName(
                context.getCatalog(),
                table,
                elements.stream()
                        .map(element -> Index.getKeyName(element.expression().expression()))
                        .toList(),
                suffix);
    }

    @Nullable
    StoredTree preparePredicate(Table table, @Nullable SourceExpression predicate) {
        return predicate == null
                ? null
                : context.prepareForStorage(table, predicate, ExpressionKind.IMMUTABLE, Types.BOOL);
    }

    Index.Key createKey(Table table, DdlStatement.IndexElement element) {
        if (element.expression().expression() instanceof Expression.ColumnReference column) {
            return createKey(
                    table, table.getColumn(column.name()).id(), null, element.descending(), element.nullsFirst());
        }
        StoredTree expression = context.prepareForStorage(table, element.expression(), ExpressionKind.IMMUTABLE, null);
        return createKey(table, 0, expression, element.descending(), element.nullsFirst());
    }

    /** Creates a key on {@code expression}, or on the column {@code columnId} if that is null. */
    Index.Key createKey(
            Table table, int columnId, @Nullable StoredTree expression, boolean descending, boolean nullsFirst) {
        SqlType type = expression == null
                ? table.getColumn(columnId).type()
                : expression.decodeExpression(context.getCatalog(), table).type();
        if (!KeyCodec.isSupported(type)) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "data type " + type.displayName() + " has no default operator class for access method \"btree\"");
        }

        return new Index.Key(columnId, expression, type, descending, nullsFirst);
    }
}
