package dev.ordo.changestream.recording;

import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.TypeKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds defaults such as {@code 'now'}. They become constants when they are bound, so only their statement shows them. */
final class ClockLiterals {
    private static final Pattern CLOCK_WORD = Pattern.compile("(?i)(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])");

    /** The types of a time, and of a difference or a comparison of times. */
    private static final Set<TypeKind> TIME_KINDS = EnumSet.of(
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.INTEGER,
            TypeKind.NUMERIC,
            TypeKind.FLOAT,
            TypeKind.BOOLEAN);

    private static final List<String> TIME_TYPE_WORDS = List.of("date", "time", "timestamp", "timestamptz", "zone");

    private ClockLiterals() {}

    /** Returns whether statementText adds column with such a default. */
    static boolean hasClockDefault(Column column, String statementText) {
        if (column.missingValue() == null) {
            return false;
        }
        List<Token> tokens = Lexer.tokenize(statementText);
        boolean hasTimeType = TIME_KINDS.contains(column.type().innermostType().kind());
        boolean isInDefinition = false;
        boolean isInDefault = false;
        int depth = 0;
        for (int index = 1; index < tokens.size(); index++) {
            Token previous = tokens.get(index - 1);
            Token token = tokens.get(index);
            depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
            if (depth == 0 && token.is(",")) {
                isInDefinition = false;
                isInDefault = false;
            } else if (previous.is("add") || previous.is("column") || previous.is("exists")) {
                isInDefinition = token.text().equals(column.name());
            } else if (token.is("default") || token.is("check")) {
                isInDefault = isInDefinition && token.is("default");
            } else if (isInDefault
                    && token.kind() == Token.Kind.STRING
                    && CLOCK_WORD.matcher(token.text()).find()
                    && (hasTimeType || isCastToTime(tokens, index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCastToTime(List<Token> tokens, int literalIndex) {
        boolean isCast = literalIndex + 2 < tokens.size()
                && (tokens.get(literalIndex + 1).is("::")
                        || tokens.get(literalIndex + 1).is("as"));
        Token typeWord = tokens.get(isCast ? literalIndex + 2 : literalIndex - 1);
        return TIME_TYPE_WORDS.stream().anyMatch(typeWord::is);
    }
}
