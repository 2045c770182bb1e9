package dev.ordo.sql.catalog;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.ordo.sql.ast.TableConstraint.ReferentialAction;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An upper bound on the routines that a call can run. A quoted body may call each routine whose name is one of its words. */
public final class ReachableRoutines {
    private static final Pattern WORD = Pattern.compile("[\\w$\\P{ASCII}]++");

    /** Matches after each quote, since one in a string or a comment may have no partner. */
    private static final Pattern QUOTED_NAME = Pattern.compile("\"(?=([^\"]{1,63})\")");

    private static final Pattern QUALIFIED_WORD =
            Pattern.compile("(" + WORD.pattern() + ")(\\." + WORD.pattern() + ")?");

    private ReachableRoutines() {}

    /** Returns the routines that the expressions of index can run. Release 0.4.0 follows no view. */
    public static List<Routine> listForIndex(Index index, Catalog catalog) {
        return selectRoutines(listCodeOfIndex(index, !catalog.hasVersion5Semantics(), catalog));
    }

    /** Returns the routines that the expressions of index can run, and with followsViews the views that they can read. */
    static List<SchemaObject> listCodeOfIndex(Index index, boolean followsViews, Catalog catalog) {
        return listCodeOfExpressions(index.getExpressions(), followsViews, catalog);
    }

    /** Returns the routines that expressions can run, also through views. */
    public static List<Routine> listForExpressions(List<StoredTree> expressions, Catalog catalog) {
        return selectRoutines(listCodeOfExpressions(expressions, true, catalog));
    }

    private static List<SchemaObject> listCodeOfExpressions(
            List<StoredTree> expressions, boolean followsViews, Catalog catalog) {
        Function<Routine, List<SchemaObject>> namedObjects =
                createNameSearch(() -> followsViews ? catalog.getObjects(View.class) : List.of(), catalog);
        return listFrom(
                listDependencies(expressions, catalog),
                object -> object instanceof Routine || (followsViews && object instanceof View),
                object -> object instanceof Routine routine ? namedObjects.apply(routine) : List.of(),
                catalog);
    }

    /**
     * Returns the routines that a statement on table can run, also through views and through the triggers and expressions of other tables.
     * It misses those behind a computed name, so {@link SearchPathGuard} checks all code that runs.
     */
    static List<Routine> listForTable(Table table, Catalog catalog) {
        Function<Routine, List<SchemaObject>> namedObjects =
                createNameSearch(() -> catalog.getObjects(Relation.class), catalog);
        return listForTable(
                table,
                routine -> replaceReadTables(
                        routine, addTruncatedTables(routine, namedObjects.apply(routine), catalog), catalog),
                catalog);
    }

    /** Replaces each of namedObjects that is a table which routine only reads by what its policies use. A read fires no trigger. */
    private static List<SchemaObject> replaceReadTables(
            Routine routine, List<SchemaObject> namedObjects, Catalog catalog) {
        List<Token> tokens = listTokens(routine);
        if (tokens.stream().anyMatch(token -> token.is("execute") || token.is("truncate"))) {
            return namedObjects;
        }
        Set<String> writtenNames = new HashSet<>();
        boolean isInTarget = false;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.kind() == Token.Kind.STRING) {
                writtenNames.addAll(listNames(token.text(), token.text()));
            } else if (token.is("into") || token.is("update") || token.is("delete")) {
                isInTarget = true;
            } else if (isInTarget && token.isLabel() && !token.is("from") && !token.is("only")) {
                writtenNames.add(token.text());
                isInTarget = tokens.get(index + 1).is(".");
            }
        }
        return namedObjects.stream()
                .flatMap(object -> object instanceof Table table && !writtenNames.contains(table.name())
                        ? listDependencies(
                                        RowSecurity.of(table).policies().stream()
                                                .flatMap(policy -> policy.listTrees().stream())
                                                .toList(),
                                        catalog)
                                .stream()
                                .filter(used -> used.oid() != table.oid())
                        : Stream.of(object))
                .toList();
    }

    /** Returns the tokens of the body of routine, up to END. One with a lexical error cannot run, and has none. */
    static List<Token> listTokens(Routine routine) {
        try {
            return Lexer.tokenize(routine.body());
        } catch (SqlException _) {
            return List.of();
        }
    }

    /** Returns namedObjects and the tables that a TRUNCATE CASCADE of them in routine can empty. It follows foreign keys with any action. */
    private static List<SchemaObject> addTruncatedTables(
            Routine routine, List<SchemaObject> namedObjects, Catalog catalog) {
        if (!listWords(routine.body()).containsAll(List.of("truncate", "cascade"))) {
            return namedObjects;
        }
        List<SchemaObject> tables = listFrom(
                namedObjects,
                Table.class::isInstance,
                object -> Stream.<SchemaObject>concat(
                                Partitions.listChildren(catalog, (Table) object).stream(),
                                Partitions.listReferencingKeys(catalog, (Table) object).stream()
                                        .map(key -> catalog.getTable(key.tableOid())))
                        .toList(),
                catalog);
        return Stream.concat(namedObjects.stream(), tables.stream()).toList();
    }

    /** Returns whether {@link #listForTable} finds any routine. It reads no quoted body. */
    static boolean mayRunRoutine(Table table, Catalog catalog) {
        return !table.triggers().isEmpty()
                || !listForTable(table, _ -> List.of(), catalog).isEmpty();
    }

    private static List<Routine> listForTable(
            Table table, Function<Routine, List<SchemaObject>> namedObjects, Catalog catalog) {
        List<Table> tables = Stream.concat(
                        Partitions.listPathToRoot(catalog, table).stream().skip(1),
                        Partitions.listTree(catalog, table).stream())
                .toList();
        return selectRoutines(listFrom(
                tables,
                _ -> true,
                object -> switch (object) {
                    case Routine routine -> namedObjects.apply(routine);
                    case Table other -> listAffectedObjects(other, catalog);
                    default -> List.of();
                },
                catalog));
    }

    /**
     * Returns firstObjects and all objects that they use, directly or not, each once. It ignores those that fail isFollowed.
     *
     * @param unboundUses returns the objects that an object uses besides the dependencies of its trees
     */
    public static List<SchemaObject> listFrom(
            List<? extends SchemaObject> firstObjects,
            Predicate<SchemaObject> isFollowed,
            Function<SchemaObject, List<SchemaObject>> unboundUses,
            Catalog catalog) {
        List<SchemaObject> objects = new ArrayList<>();
        Set<Integer> visitedOids = new HashSet<>();
        Queue<SchemaObject> pending = new ArrayDeque<>(firstObjects);
        for (SchemaObject object; (object = pending.poll()) != null; ) {
            if (isFollowed.test(object) && visitedOids.add(object.oid())) {
                objects.add(object);
                pending.addAll(unboundUses.apply(object));
                pending.addAll(listDependencies(object.listTrees(), catalog));
            }
        }
        return objects;
    }

    /** Returns the routines of the triggers of table, and the tables that a write of it can change. */
    private static List<SchemaObject> listAffectedObjects(Table table, Catalog catalog) {
        return Stream.<Stream<? extends SchemaObject>>of(
                        table.triggers().stream()
                                .map(trigger -> catalog.findObject(trigger.routineOid()))
                                .filter(Routine.class::isInstance)
                                .map(Routine.class::cast),
                        Partitions.listChildren(catalog, table).stream(),
                        Partitions.listReferencingKeys(catalog, table).stream()
                                .filter(key -> changesRows(key.onDelete()) || changesRows(key.onUpdate()))
                                .map(key -> catalog.getTable(key.tableOid())))
                .<SchemaObject>flatMap(objects -> objects)
                .toList();
    }

    private static boolean changesRows(ReferentialAction action) {
        return action != ReferentialAction.NO_ACTION && action != ReferentialAction.RESTRICT;
    }

    /** Returns a function that lists the routines, and those of relations, that the quoted body of its argument may name. */
    private static Function<Routine, List<SchemaObject>> createNameSearch(
            Supplier<List<? extends Relation>> relations, Catalog catalog) {
        Supplier<ListMultimap<String, ? extends Relation>> relationsByName =
                Suppliers.memoize(() -> Multimaps.index(relations.get(), Relation::name));
        Supplier<List<Routine>> routines = Suppliers.memoize(() -> catalog.getObjects(Routine.class));
        Supplier<ListMultimap<String, Integer>> indexesByFirstWord = Suppliers.memoize(() -> Multimaps.index(
                IntStream.range(0, routines.get().size()).boxed().toList(),
                index -> Iterables.getFirst(listWords(routines.get().get(index).name()), "")));
        return caller -> {
            Set<String> words = Set.copyOf(listWords(caller.body()));
            // The routines keep the catalog's order, on which the search path of a rebuild depends.
            return Stream.<SchemaObject>concat(
                            Stream.concat(Stream.of(""), words.stream())
                                    .flatMap(word -> indexesByFirstWord.get().get(word).stream())
                                    .sorted()
                                    .map(index -> routines.get().get(index))
                                    .filter(routine -> words.containsAll(listWords(routine.name()))),
                            listPossibleNames(caller).stream()
                                    .sorted()
                                    .flatMap(name -> relationsByName.get().get(name).stream()))
                    .toList();
        };
    }

    static List<Routine> selectRoutines(List<SchemaObject> objects) {
        return objects.stream()
                .filter(Routine.class::isInstance)
                .map(Routine.class::cast)
                .toList();
    }

    /** Returns all names that the body of routine can have as identifiers. */
    public static Set<String> listPossibleNames(Routine routine) {
        return listNames(routine.body(), routine.body());
    }

    /**
     * Returns the names that routines visibly resolve through their caller's search path. A qualified name in a string counts if any of them can
     * build a statement from its parts.
     */
    static Set<String> listSearchedNames(List<Routine> routines, Catalog catalog) {
        boolean isDynamic =
                routines.stream().anyMatch(routine -> listWords(routine.body()).contains("execute"));
        Set<String> names = new HashSet<>();
        for (Routine routine : routines) {
            if (routine.searchPath() != null) {
                continue;
            }
            List<Token> tokens = listTokens(routine);
            for (int index = 0; index < tokens.size(); index++) {
                String text = tokens.get(index).text();
                if (tokens.get(index).kind() == Token.Kind.STRING) {
                    names.addAll(listNames(isDynamic ? text : removeQualifiedWords(text, catalog), text));
                } else if (isUnqualifiedName(tokens, index)) {
                    names.add(text);
                }
            }
        }
        return names;
    }

    /** A name before a dot is that of a schema or of an item of FROM, except in {@code table.column%TYPE}. */
    private static boolean isUnqualifiedName(List<Token> tokens, int index) {
        return tokens.get(index).isLabel()
                && (index == 0 || !tokens.get(index - 1).is("."))
                && (!tokens.get(index + 1).is(".")
                        || (index + 3 < tokens.size() && tokens.get(index + 3).is("%")));
    }

    private static String removeQualifiedWords(String text, Catalog catalog) {
        return QUALIFIED_WORD
                .matcher(text)
                .replaceAll(name -> catalog.findSchema(Ascii.toLowerCase(name.group(1))) != null ? "$1" : "$0");
    }

    /** Returns the words of text, and the quoted names in quotingText. */
    private static Set<String> listNames(String text, String quotingText) {
        return Stream.concat(
                        WORD.matcher(text)
                                .results()
                                .flatMap(word -> Stream.of(word.group(), Ascii.toLowerCase(word.group()))),
                        QUOTED_NAME.matcher(quotingText).results().map(name -> name.group(1)))
                .collect(Collectors.toSet());
    }

    private static List<String> listWords(String name) {
        return WORD.matcher(Ascii.toLowerCase(name))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** Returns the objects that trees refer to. */
    public static List<SchemaObject> listDependencies(List<StoredTree> trees, Catalog catalog) {
        return trees.stream()
                .flatMap(tree -> tree.getDependencies().stream())
                .flatMap(dependency -> catalog.findObject(dependency.oid()) instanceof SchemaObject object
                        ? Stream.of(object)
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
                                                        && !BuiltinNamesakes.listPreferred(routine, word, catalog)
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
