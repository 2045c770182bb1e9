package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.parser.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A name that is followed by a list in parentheses, in the tokens of a quoted body. {@code AT TIME ZONE} is a call of timezone. */
record QuotedCall(String name, boolean isQualified, List<List<Token>> arguments) {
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
                calls.add(new QuotedCall("timezone", false, List.of(List.of(token), List.of())));
            }
            boolean isEnd = token.is(")") || token.is("]");
            if (token.is("(") || token.is("[")) {
                String name = token.is("(") && previous.isLabel() ? previous.text() : "";
                boolean isQualified = index > 1 && tokens.get(index - 2).is(".");
                openLists.push(new OpenList(new QuotedCall(name, isQualified, new ArrayList<>()), index + 1));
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

    /** Returns the calls in the quoted body of routine. */
    static List<QuotedCall> listCalls(Routine routine) {
        return listCalls(ReachableRoutines.listTokens(routine));
    }

    boolean isUnqualifiedCallOf(String functionName) {
        return !isQualified && name.equals(functionName);
    }

    /** Returns whether routine accepts the number of arguments. */
    boolean fitsParameters(Routine routine) {
        List<Routine.Parameter> parameters = routine.getCallParameters();
        long argumentCount =
                arguments.stream().filter(argument -> !argument.isEmpty()).count();
        return argumentCount
                        >= parameters.stream()
                                .filter(parameter -> parameter.defaultValue() == null)
                                .count()
                && (argumentCount <= parameters.size()
                        || parameters.stream().anyMatch(parameter -> parameter.mode() == ParameterMode.VARIADIC));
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
