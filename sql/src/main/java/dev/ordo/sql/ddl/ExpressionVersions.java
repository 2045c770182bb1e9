package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps expressions out of the catalog that a site of an earlier release cannot parse or bind. */
final class ExpressionVersions {
    private static final int NEW_FUNCTIONS_CLUSTER_VERSION = 3;

    /** The least argument count of a call that cluster version 2 may lack. SUBSTRING with SIMILAR is checked by its syntax. */
    private static final Map<String, Integer> NEW_ARGUMENT_COUNT_BY_FUNCTION = Map.of(
            "array_position", 3,
            "array_to_json", 2,
            "jsonb_contained", 0,
            "jsonb_contains", 0,
            "jsonb_path_exists", 0,
            "pg_wal_lsn_diff", 0,
            "regexp_count", 3,
            "regexp_replace", 4,
            "regexp_substr", 3,
            "row_to_json", 2);

    private static final Set<String> NEW_TOKENS = Set.of("@?", "|/", "similar");

    private ExpressionVersions() {}

    /** Throws 0A000 if expression needs a later cluster version than that of context. */
    static void checkSupported(SourceExpression expression, DdlContext context) {
        Stream.concat(
                        SyntaxTrees.findAll(expression, Expression.FunctionCall.class).stream()
                                .filter(call -> call.arguments().size()
                                        >= NEW_ARGUMENT_COUNT_BY_FUNCTION.getOrDefault(
                                                call.name().name(), Integer.MAX_VALUE))
                                .map(call -> call.name().name()),
                        Lexer.tokenize(expression.text()).stream()
                                .filter(token -> NEW_TOKENS.stream().anyMatch(token::is))
                                .map(Token::text))
                .forEach(name -> context.checkFeatureSupported(
                        NEW_FUNCTIONS_CLUSTER_VERSION, "\"" + name + "\" in a stored expression"));
    }
}
