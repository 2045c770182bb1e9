package dev.ordo.transaction.activity;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.List;
import java.util.Locale;

/** Prepares a client's SQL for monitoring. */
public final class StatementTexts {
    private static final int MAX_LENGTH = 2048;
    private static final int MAX_CACHED_COUNT = 5000;

    /** Statements that share a plan share the syntax tree too, so a repeated text is not scanned again. */
    private static final Cache<Statement, String> TEXTS_BY_TREE = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumSize(MAX_CACHED_COUNT)
            .build();

    private StatementTexts() {}

    /** As {@link #normalize}, for the text of sql. */
    public static String getNormalizedText(PreparedSql sql) {
        return TEXTS_BY_TREE.get(sql.getStatement(), _ -> normalize(sql.getText()));
    }

    public static String truncate(String text) {
        return text.length() <= MAX_LENGTH
                ? text
                : text.substring(0, MAX_LENGTH - (Character.isLowSurrogate(text.charAt(MAX_LENGTH)) ? 1 : 0));
    }

    /** Returns the start of a valid text without its comments, and with a parameter in place of each constant. */
    public static String normalize(String text) {
        List<Token> tokens = Lexer.tokenize(text);
        long parameterCount = tokens.stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .map(Token::text)
                .distinct()
                .count();
        StringBuilder result = new StringBuilder();
        int previousEnd = 0;
        for (Token token : tokens) {
            if (result.length() > MAX_LENGTH) {
                break;
            }
            if (token.start() > previousEnd) {
                result.append(' ');
            }
            switch (token.kind()) {
                case STRING, INTEGER, DECIMAL -> result.append('$').append(++parameterCount);
                default -> result.append(text, token.start(), token.end());
            }
            previousEnd = token.end();
        }
        return truncate(result.toString().strip());
    }

    public static boolean mayHoldPassword(PreparedSql statement) {
        return (statement.isDdl() || statement.getStatement() instanceof Statement.Do)
                && statement.getText().toLowerCase(Locale.ROOT).contains("password");
    }
}
