package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.List;
import java.util.Map;

/**
 * Casts the quoted literals that had their type from column to that type, since its new type may parse them differently.
 * Where that is invalid, PostgreSQL refuses the change, and the text stays as it is.
 */
record LiteralTypeKeeper(DdlContext context, Table oldTable, Column column) {
    /** Returns newTable, in which column has its new type, with the casts. */
    Table addCasts(Table newTable) {
        if (column.type().scalarType().kind() == TypeKind.ENUM) {
            return newTable; // A label is its text, and the type may be dropped next.
        }
        Table table = newTable.mapExpressions(
                expression -> DdlContext.getColumnNames(expression).contains(column.name())
                        ? castLiterals(expression, newTable)
                        : expression);

        Column newColumn = table.getColumn(column.id());
        SourceExpression defaultValue = newColumn.defaultValue();
        if (defaultValue == null
                || !(defaultValue.expression() instanceof Expression.StringLiteral literal)
                || Casts.find(column.type(), newColumn.type(), CastContext.ASSIGNMENT) == null) {
            return table;
        }
        return table.withColumn(newColumn.withDefault(
                Parser.parseExpression(formatCast(literal.value(), column.type())), column.identity()));
    }

    private SourceExpression castLiterals(SourceExpression expression, Table newTable) {
        try {
            Map<Integer, SqlType> types = StoredDefinition.createRowExpression(oldTable, expression)
                    .resolveNames(context.getCatalog(), context.support)
                    .literalTypes();
            TextEditor editor = new TextEditor(expression.text());
            // A cast in a predicate keeps ON CONFLICT and queries from matching the index.
            boolean isPredicate = newTable.indexes().stream().anyMatch(index -> expression.equals(index.predicate()));
            List<Token> tokens = editor.getTokens();
            for (int i = 0; i < tokens.size(); i++) {
                SqlType type = types.get(tokens.get(i).start());
                if (type != null
                        && type.scalarType().isSameAs(column.type().scalarType())
                        && !tokens.get(i + 1).is("::")
                        && !(isPredicate
                                && hasSameValue(
                                        tokens.get(i).text(),
                                        type,
                                        newTable.getColumn(column.id()).type()))) {
                    editor.replaceToken(tokens.get(i), formatCast(tokens.get(i).text(), type));
                }
            }
            SourceExpression result = Parser.parseExpression(editor.getText());
            // A comparison of two types may not be immutable, as an index requires.
            boolean isIndexed = newTable.indexes().stream()
                    .anyMatch(index -> index.getExpressions().contains(expression));
            context.bind(newTable, result, isIndexed ? ExpressionKind.IMMUTABLE : ExpressionKind.CHECK, null);
            return result;
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return expression;
        }
    }

    /** Returns whether text, a literal of oldType, denotes the same value for a column of columnType. */
    private boolean hasSameValue(String text, SqlType oldType, SqlType columnType) {
        SqlType scalarType = columnType.scalarType().withoutModifier();
        SqlType newType = oldType.isArray() ? scalarType.arrayType() : scalarType;
        try {
            Object oldValue = TextFormat.parse(oldType, text, context.execution);
            Object newValue = TextFormat.parse(newType, text, context.execution);
            return isEqualAfterCast(oldType, oldValue, newType, newValue)
                    && isEqualAfterCast(newType, newValue, oldType, oldValue);
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return false;
        }
    }

    private boolean isEqualAfterCast(SqlType source, Object value, SqlType target, Object expected) {
        return Values.compare(
                        target,
                        Casts.resolve(source, target, CastContext.EXPLICIT).apply(value, context.execution),
                        expected)
                == 0;
    }

    private static String formatCast(String literalValue, SqlType type) {
        // The name "character" would imply a length of 1.
        String name = type.scalarType().kind() == TypeKind.PADDED_TEXT
                ? "bpchar"
                : type.scalarType().withoutModifier().displayName();
        return Identifiers.quoteLiteral(literalValue) + "::" + name + (type.isArray() ? "[]" : "");
    }
}
