package dev.ordo.changestream.recording;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether a change of routines can alter the results of an expression. */
final class CalledRoutines {
    private CalledRoutines() {}

    /** Returns whether the routines that expression may call, directly or not, have other code in newCatalog than in oldCatalog. */
    static boolean hasChangedRoutine(StoredTree expression, Catalog oldCatalog, Catalog newCatalog) {
        return !describeCalls(expression, oldCatalog).equals(describeCalls(expression, newCatalog));
    }

    private static List<List<?>> describeCalls(StoredTree expression, Catalog catalog) {
        List<List<?>> descriptions = new ArrayList<>();
        Set<Integer> visitedOids = new HashSet<>();
        Queue<Routine> pending = new ArrayDeque<>(listCalls(expression, catalog));
        for (Routine routine; (routine = pending.poll()) != null; ) {
            if (visitedOids.add(routine.oid())) {
                descriptions.add(describeCode(routine));
                routine.listTrees().forEach(tree -> pending.addAll(listCalls(tree, catalog)));
                pending.addAll(listNamedRoutines(routine.body(), catalog));
            }
        }
        return descriptions;
    }

    private static List<Routine> listCalls(StoredTree tree, Catalog catalog) {
        return tree.getDependencies().stream()
                .flatMap(dependency -> catalog.findObject(dependency.oid()) instanceof Routine routine
                        ? Stream.of(routine)
                        : Stream.empty())
                .toList();
    }

    /** A quoted body is bound only when it runs, and with EXECUTE it can call any routine that one of its strings names. */
    private static List<Routine> listNamedRoutines(String body, Catalog catalog) {
        List<Token> tokens;
        try {
            tokens = Lexer.tokenize(body);
        } catch (SqlException _) {
            return List.of(); // It cannot run.
        }
        boolean hasDynamicSql = tokens.stream().anyMatch(token -> token.is("execute"));
        Set<String> calledNames = new HashSet<>();
        for (int index = 1; index < tokens.size(); index++) {
            if (tokens.get(index).is("(")) {
                calledNames.add(tokens.get(index - 1).text());
            }
        }
        String text = body.toLowerCase(Locale.ROOT);
        return catalog.getObjects(Routine.class).stream()
                .filter(routine -> calledNames.contains(routine.name())
                        || (hasDynamicSql && text.contains(routine.name().toLowerCase(Locale.ROOT))))
                .toList();
    }

    private static List<?> describeCode(Routine routine) {
        return Arrays.asList(routine.body(), routine.listTrees(), routine.isStrict(), routine.searchPath());
    }
}
