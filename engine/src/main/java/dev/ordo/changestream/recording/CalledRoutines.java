package dev.ordo.changestream.recording;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether a change of routines or views can alter the results of an expression. */
final class CalledRoutines {
    private record Call(@Nullable String schemaName, String name, int argumentCount) {}

    private record OpenBracket(int index, int commaCount) {}

    private CalledRoutines() {}

    /** Returns whether the routines and views that expression may use, directly or not, have other code in newCatalog than in oldCatalog. */
    static boolean hasChangedRoutine(StoredTree expression, Catalog oldCatalog, Catalog newCatalog) {
        return !describeCalls(expression, oldCatalog).equals(describeCalls(expression, newCatalog));
    }

    private static List<List<?>> describeCalls(StoredTree expression, Catalog catalog) {
        return ReachableRoutines.listFrom(
                        ReachableRoutines.listDependencies(List.of(expression), catalog),
                        object -> object instanceof Routine || object instanceof View,
                        object -> object instanceof Routine routine ? listNamedObjects(routine, catalog) : List.of(),
                        catalog)
                .stream()
                .<List<?>>map(object -> object instanceof Routine routine ? describeCode(routine) : object.listTrees())
                .toList();
    }

    /** A quoted body is bound only when it runs, and with EXECUTE it can use any routine or view that one of its strings names. */
    private static List<SchemaObject> listNamedObjects(Routine caller, Catalog catalog) {
        String body = caller.body();
        List<Token> tokens;
        try {
            tokens = Lexer.tokenize(body);
        } catch (SqlException _) {
            return List.of(); // It cannot run.
        }
        boolean hasDynamicSql = tokens.stream().anyMatch(token -> token.is("execute"));
        ListMultimap<String, Call> callsByName = Multimaps.index(parseCalls(tokens), Call::name);
        String text = body.toLowerCase(Locale.ROOT);
        Set<String> labels =
                tokens.stream().filter(Token::isLabel).map(Token::text).collect(Collectors.toSet());
        return Stream.<SchemaObject>concat(
                        catalog.getObjects(Routine.class).stream(), catalog.getObjects(View.class).stream())
                .filter(object -> (object instanceof Routine routine
                                ? callsByName.get(routine.name()).stream()
                                        .anyMatch(call -> mayDenote(call, routine, caller, catalog))
                                : labels.contains(object.name()))
                        || (hasDynamicSql && text.contains(object.name().toLowerCase(Locale.ROOT))))
                .toList();
    }

    private static List<Call> parseCalls(List<Token> tokens) {
        List<Call> calls = new ArrayList<>();
        Deque<OpenBracket> brackets = new ArrayDeque<>();
        for (int index = 1; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.is("(") || token.is("[")) {
                brackets.push(new OpenBracket(index, 0));
            } else if (token.is(",") && !brackets.isEmpty()) {
                OpenBracket bracket = brackets.pop();
                brackets.push(new OpenBracket(bracket.index(), bracket.commaCount() + 1));
            } else if ((token.is(")") || token.is("]")) && !brackets.isEmpty()) {
                OpenBracket bracket = brackets.pop();
                int start = bracket.index();
                boolean isQualified = start >= 3 && tokens.get(start - 2).is(".");
                if (token.is(")")) {
                    calls.add(new Call(
                            isQualified ? tokens.get(start - 3).text() : null,
                            tokens.get(start - 1).text(),
                            index == start + 1 ? 0 : bracket.commaCount() + 1));
                }
            }
        }
        return calls;
    }

    /** Without a search path of its own, caller uses that of each session, which can select any schema. */
    private static boolean mayDenote(Call call, Routine routine, Routine caller, Catalog catalog) {
        String schemaName = catalog.getSchema(routine.schemaOid()).name();
        List<String> searchPath = caller.searchPath();
        boolean isVisible = call.schemaName() != null
                ? call.schemaName().equals(schemaName)
                : searchPath == null || searchPath.contains(schemaName) || searchPath.contains("$user");
        List<Routine.Parameter> parameters = routine.getCallParameters();
        return isVisible
                && call.argumentCount()
                        >= parameters.stream()
                                .filter(parameter -> parameter.defaultValue() == null)
                                .count()
                && (call.argumentCount() <= parameters.size()
                        || parameters.stream().anyMatch(parameter -> parameter.mode() == ParameterMode.VARIADIC));
    }

    private static List<?> describeCode(Routine routine) {
        return Arrays.asList(routine.body(), routine.listTrees(), routine.isStrict(), routine.searchPath());
    }
}
