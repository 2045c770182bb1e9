package dev.ordo.sql.catalog;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.function.ExtensionFunctions;
import dev.ordo.sql.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An upper bound on the routines that a call can run. A quoted body may call each routine whose name is one of its words. */
public final class ReachableRoutines {
    private static final Pattern WORD = Pattern.compile("[\\w$\\P{ASCII}]++");

    /** Matches after each quote, since one in a string or a comment may have no partner. */
    private static final Pattern QUOTED_NAME = Pattern.compile("\"(?=([^\"]{1,63})\")");

    private ReachableRoutines() {}

    /** Returns the routines that the expressions of index can run. */
    public static List<Routine> listForIndex(Index index, Catalog catalog) {
        return listFrom(listCalledRoutines(index.getExpressions(), catalog), catalog);
    }

    /** Returns firstRoutines, and all that they can run. */
    public static List<Routine> listFrom(List<Routine> firstRoutines, Catalog catalog) {
        List<Routine> routines = new ArrayList<>(firstRoutines);
        Set<Integer> visitedOids = routines.stream().map(Routine::oid).collect(Collectors.toCollection(HashSet::new));
        for (int i = 0; i < routines.size(); i++) {
            Routine caller = routines.get(i);
            Set<String> words = WORD.matcher(Ascii.toLowerCase(caller.body()))
                    .results()
                    .map(MatchResult::group)
                    .collect(Collectors.toSet());
            Stream.concat(
                            catalog.getObjects(Routine.class).stream()
                                    .filter(routine -> words.containsAll(listWords(routine.name()))),
                            listCalledRoutines(caller.listTrees(), catalog).stream())
                    .filter(routine -> visitedOids.add(routine.oid()))
                    .forEach(routines::add);
        }
        return routines;
    }

    /** Returns all names that the body of routine can have as identifiers. */
    public static Set<String> listPossibleNames(Routine routine) {
        return Stream.concat(
                        WORD.matcher(routine.body())
                                .results()
                                .flatMap(word -> Stream.of(word.group(), Ascii.toLowerCase(word.group()))),
                        QUOTED_NAME.matcher(routine.body()).results().map(name -> name.group(1)))
                .collect(Collectors.toSet());
    }

    /**
     * Returns the routines that take precedence over the extension's function called name in the quoted body of caller, under any search
     * path: those of its own schema whose owner it trusts.
     */
    public static List<Routine> listSiblingsOfBuiltin(Routine caller, String name, Catalog catalog) {
        if (caller.searchPath() != null || !ExtensionFunctions.NAMES.contains(name)) {
            return List.of();
        }
        return catalog
                .getRoutines(
                        new QualifiedName(catalog.getSchema(caller.schemaOid()).name(), name), List.of())
                .stream()
                .filter(routine ->
                        routine.header().ownerOid() == caller.header().ownerOid()
                                || catalog.getRole(routine.header().ownerOid()).isSuperuser())
                .toList();
    }

    private static List<String> listWords(String name) {
        return WORD.matcher(Ascii.toLowerCase(name))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static List<Routine> listCalledRoutines(List<StoredTree> trees, Catalog catalog) {
        return trees.stream()
                .flatMap(tree -> tree.getDependencies().stream())
                .flatMap(dependency -> catalog.findObject(dependency.oid()) instanceof Routine routine
                        ? Stream.of(routine)
                        : Stream.empty())
                .toList();
    }

    /** Returns a name that one of routines may resolve through its caller's search path, and that several schemas have. */
    public static Optional<String> findAmbiguousName(List<Routine> routines, Catalog catalog) {
        Map<String, Set<Integer>> schemaOidsByName = catalog.getObjects(SchemaObject.class).stream()
                .filter(object -> !(object instanceof SystemRelation))
                .collect(Collectors.groupingBy(
                        object -> Ascii.toLowerCase(object.name()),
                        Collectors.mapping(SchemaObject::schemaOid, Collectors.toCollection(HashSet::new))));
        catalog.getObjects(Routine.class).stream()
                .filter(routine -> !FunctionRegistry.getBuiltin()
                        .getOverloads(routine.name())
                        .isEmpty())
                .forEach(routine -> Objects.requireNonNull(schemaOidsByName.get(routine.name()))
                        .add(Schema.PG_CATALOG_OID));
        return routines.stream()
                .filter(routine -> routine.searchPath() == null)
                .flatMap(routine -> listUnqualifiedWords(routine.body())
                        // The built-in function is then no candidate.
                        .filter(word ->
                                schemaOidsByName.getOrDefault(word, Set.of()).size()
                                        > (!catalog.hasVersion5Semantics()
                                                        && !listSiblingsOfBuiltin(routine, word, catalog)
                                                                .isEmpty()
                                                ? 2
                                                : 1)))
                .findFirst();
    }

    static Stream<String> listUnqualifiedWords(String text) {
        String body = Ascii.toLowerCase(text);
        return WORD.matcher(body)
                .results()
                .filter(word -> !body.startsWith(".", word.start() - 1))
                .map(MatchResult::group);
    }
}
