package dev.ordo.changestream.recording;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import java.util.ArrayDeque;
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

    /** Returns whether a routine that expression may call in oldCatalog, directly or not, has other code in newCatalog. */
    static boolean hasChangedRoutine(StoredTree expression, Catalog oldCatalog, Catalog newCatalog) {
        Set<Integer> visitedOids = new HashSet<>();
        Queue<Routine> pending = new ArrayDeque<>(listCalls(expression, oldCatalog));
        for (Routine old; (old = pending.poll()) != null; ) {
            if (visitedOids.add(old.oid())) {
                if (newCatalog.findObject(old.oid()) instanceof Routine routine
                        && !describeCode(routine).equals(describeCode(old))) {
                    return true;
                }
                pending.addAll(
                        old.standardBody() != null
                                ? listCalls(old.standardBody(), oldCatalog)
                                : listNamedRoutines(old.body(), oldCatalog));
            }
        }
        return false;
    }

    private static List<Routine> listCalls(StoredTree tree, Catalog catalog) {
        return tree.getDependencies().stream()
                .flatMap(dependency -> catalog.findObject(dependency.oid()) instanceof Routine routine
                        ? Stream.of(routine)
                        : Stream.empty())
                .toList();
    }

    /** A quoted body is bound only when it runs. */
    private static List<Routine> listNamedRoutines(String body, Catalog catalog) {
        String text = body.toLowerCase(Locale.ROOT);
        return catalog.getObjects(Routine.class).stream()
                .filter(routine -> text.contains(routine.name().toLowerCase(Locale.ROOT)))
                .toList();
    }

    private static List<?> describeCode(Routine routine) {
        return Arrays.asList(routine.body(), routine.standardBody(), routine.isStrict(), routine.searchPath());
    }
}
