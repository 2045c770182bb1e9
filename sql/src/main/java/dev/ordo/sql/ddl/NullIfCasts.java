package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Casts NULLIF in a new view to the type of its first argument. In stored text, it has the wider type of both arguments. */
final class NullIfCasts {
    private NullIfCasts() {}

    /** Returns queryText with those casts. */
    static String addCasts(String queryText, DdlContext context) {
        Query query = Parser.parseQuery(queryText);
        List<Expression.FunctionCall> calls = SyntaxTrees.findAll(query, Expression.FunctionCall.class).stream()
                .filter(call -> call.name().name().equals("nullif"))
                .toList();
        if (calls.isEmpty()) {
            return queryText;
        }
        Map<Integer, SqlType> typesByOffset;
        try {
            typesByOffset = new HashMap<>(context.support
                    .resolveNewNames(context.getCatalog(), query, null, context.searchPath)
                    .narrowNullIfTypes());
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e); // The validation of the definition reports it.
            return queryText;
        }
        // An item of FROM cannot be a cast.
        SyntaxTrees.findAll(query, FromItem.Function.class)
                .forEach(item -> typesByOffset.remove(getOffset(item.call())));
        for (Expression.Cast cast : SyntaxTrees.findAll(query, Expression.Cast.class)) {
            if (cast.operand() instanceof Expression.FunctionCall call) {
                typesByOffset.computeIfPresent(
                        getOffset(call), (_, type) -> cast.type().name().name().equals(type.name()) ? null : type);
            }
        }
        TextEditor editor = new TextEditor(queryText);
        for (Expression.FunctionCall call : calls) {
            SqlType type = typesByOffset.get(getOffset(call));
            if (type != null) {
                Token first =
                        editor.getTokens().get(editor.getTokenIndex(call.name().position()));
                int endIndex = findCallEnd(editor, call);
                editor.replaceToken(first, "CAST(" + queryText.substring(first.start(), first.end()));
                editor.replaceTokens(endIndex, endIndex, "AS " + type.name() + ")");
            }
        }
        return editor.getText();
    }

    private static int getOffset(Expression.FunctionCall call) {
        return call.name().position().offset();
    }

    /** Returns the index of the token after the closing parenthesis of call. */
    private static int findCallEnd(TextEditor editor, Expression.FunctionCall call) {
        int index = editor.findNameEnd(call.name().position());
        int depth = 0;
        do {
            Token token = editor.getTokens().get(index++);
            depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
        } while (depth > 0);
        return index;
    }
}
