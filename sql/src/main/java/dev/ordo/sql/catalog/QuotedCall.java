package dev.ordo.sql.catalog;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A name that is followed by a list in parentheses, in the tokens of a quoted body. {@code AT TIME ZONE} is a call of timezone. */
record QuotedCall(String name, List<List<Token>> arguments) {
    private static final Set<String> SUBSTRING_SEPARATORS = Set.of("from", "for", "similar", "escape");

    /** A parenthesis or bracket that is not closed yet. */
    private record OpenList(QuotedCall call, int argumentStart) {}

    static List<QuotedCall> listCalls(List<Token> tokens) {
        List<QuotedCall> calls = new ArrayList<>();
        Deque<OpenList> openLists = new ArrayDeque<>();
        for (int index = 1; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            Token previous = tokens.get(index - 1);
            if (previous.is("zone") && index > 2 && tokens.get(index - 3).is("at")) {
                calls.add(new QuotedCall("timezone", List.of(List.of(token), List.of())));
            }
            boolean isEnd = token.is(")") || token.is("]");
            if (token.is("(") || token.is("[")) {
                String name = token.is("(") && previous.isLabel() ? previous.text() : "";
                openLists.push(new OpenList(new QuotedCall(name, new ArrayList<>()), index + 1));
            } else if (!openLists.isEmpty()
                    && (isEnd || openLists.element().call.isSeparator(token))) {
                OpenList list = openLists.pop();
                list.call.arguments.add(tokens.subList(list.argumentStart, index));
                if (isEnd) {
                    calls.add(list.call);
                } else {
                    openLists.push(new OpenList(list.call, index + 1));
                }
            }
        }
        return calls;
    }

    /** Returns whether the quoted body of routine has a call of name without a schema. */
    static boolean hasUnqualifiedCall(Routine routine, String name) {
        List<Token> tokens;
        try {
            tokens = Lexer.tokenize(routine.body());
        } catch (SqlException _) {
            return false; // It cannot run.
        }
        return IntStream.range(1, tokens.size() - 1)
                .anyMatch(index -> tokens.get(index).isLabel()
                        && tokens.get(index).text().equals(name)
                        && tokens.get(index + 1).is("(")
                        && !tokens.get(index - 1).is("."));
    }

    private boolean isSeparator(Token token) {
        return token.is(",")
                || (name.equals("substring") && SUBSTRING_SEPARATORS.stream().anyMatch(token::is));
    }

    /** Returns false if the argument with index is missing, or is a string literal that fails condition. */
    boolean mayMatch(int index, Predicate<String> condition) {
        if (index >= arguments.size()) {
            return false;
        }
        List<Token> argument = arguments.get(index);
        boolean isLiteral = (argument.size() == 1
                        || (argument.size() == 3 && argument.get(1).is("::")))
                && argument.getFirst().kind() == Token.Kind.STRING;
        return !isLiteral || condition.test(argument.getFirst().text());
    }

    /** Returns whether the argument with index exists, and ends with an integer literal. */
    boolean isInteger(int index) {
        return index < arguments.size()
                && !arguments.get(index).isEmpty()
                && arguments.get(index).getLast().kind() == Token.Kind.INTEGER;
    }
}
