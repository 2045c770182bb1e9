package dev.ordo.sql.catalog;

import com.google.common.base.Ascii;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.Casts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Records when the results of functions have changed. An index stores the revision that computed its entries, and an upgrade rebuilds
 * it if one of its functions has a later one. A change of a result increments {@link #CURRENT}, and is entered here.
 */
public final class FunctionRevisions {
    /** That of release 0.4.0. Revision 1 has all corrections of the releases 0.2.0 and 0.3.0. */
    public static final int CURRENT = 2;

    private static final Map<String, Integer> ZONE_ARGUMENT_INDEX_BY_FUNCTION =
            Map.of("timezone", 0, "date_trunc", 2, "make_timestamptz", 6);

    /** A regular expression with at most one quantifier, and no alternative or group, has only one match at each position. */
    private static final String SIMPLE_REGEX = "[^|?(*+{']*+[*+]?+[^|?(*+{']*+";

    /** In a text: the parenthesis and the first argument of a call, if that nests at most two levels, and the comma. */
    private static final String FIRST_ARGUMENT =
            "\\s*+\\((?:[^(),]++|\\((?:[^()]++|\\([^()]*+\\)){0,20}+\\)){1,20}+,\\s*+";

    /** The functions that release 0.4.0 has added, except for those over which a user's routine takes precedence. */
    private static final Pattern HIDING_FUNCTION_NAME = Pattern.compile(
            "bit_xor|broadcast|corr|covar_(pop|samp)|(date|int4|int8|num|ts|tstz)(multi)?range|family|get_bit|host|hostmask"
                    + "|inet_same_family|isempty|(lower|upper)_(inc|inf)|masklen|multirange|netmask|network"
                    + "|range_(agg|intersect_agg|merge)|regr_(avgx|avgy|count|intercept|r2|slope|sxx|sxy|syy)|set_masklen|sha224");

    private static final Pattern CORRECTED_TEMPLATE = Pattern.compile("(?i:y,yyy)|SP");

    /** The historical offsets of MSK. In a text: the zone's name, or a conversion whose zone is not a literal. */
    private static final Change ZONE_HISTORY = new Change(
            1,
            FunctionRevisions::mayUseMsk,
            "'msk'|\\bat\\s++time\\s++zone\\s*+(?!')|\\btimezone\\s*+\\(\\s*+(?!')|\\bdate_trunc\\s*+\\([^,()]*+,[^,()]*+,\\s*+(?!')");

    private static final List<Change> CHANGES = List.of(
            ZONE_HISTORY,
            // Elements of date templates. In a text: also a template that is not a literal.
            new Change(
                    1,
                    FunctionRevisions::mayUseCorrectedTemplate,
                    "y,yyy|(?-i:[A-Z]SP\\b)|\\bto_char\\s*+\\([^']*,\\s*+[\\w$.]++\\s*+\\)"),
            // Date input, and the choice among several matches of a regular expression.
            new Change(
                    1,
                    call -> call.function().name().matches("to_date|to_timestamp") || mayHaveSeveralMatches(call),
                    "\\b(to_date|to_timestamp)\\b|\\bsubstring\\s*+\\([^;']*'|\\bregexp_\\w++(?!" + FIRST_ARGUMENT + "'"
                            + SIMPLE_REGEX + "'\\s*+[,)])"),
            // NULLIF of two types, date() of a literal, and dynamic SQL, which can have any change. A bound tree keeps
            // its result.
            new Change(
                    2,
                    _ -> false,
                    "\\bnullif\\b(?!" + FIRST_ARGUMENT
                            + "'[^']*+'\\s*+\\))|\\bexecute\\b|\\bdate\"?\\s*+\\([\\s(]*+(\\w?&?'|\\$\\D)"));

    private static final Pattern MSK_NAME = Pattern.compile("(?i)(?<![a-z])msk\\b");

    /** A correction, the calls in a bound tree that it can affect, and the same for the text of a quoted body. */
    private record Change(int revision, Predicate<BoundExpression.Call> affectsCall, Pattern affectedText) {
        Change(int revision, Predicate<BoundExpression.Call> affectsCall, String regex) {
            this(revision, affectsCall, Pattern.compile(regex, Pattern.CASE_INSENSITIVE));
        }

        /** As in the migration of release 0.4.0, it follows no view. */
        boolean affectsIndex(Index index, Catalog catalog) {
            return affectsTrees(index.getExpressions(), catalog)
                    || ReachableRoutines.listCodeOfIndex(index, false, catalog).stream()
                            .anyMatch(object -> affectsObject(object, catalog));
        }

        boolean affectsObject(SchemaObject object, Catalog catalog) {
            return affectsTrees(object.listTrees(), catalog)
                    || (object instanceof Routine routine
                            && routine.findStandardBody(catalog) == null
                            && affectedText.matcher(routine.body()).find());
        }

        private boolean affectsTrees(List<StoredTree> trees, Catalog catalog) {
            return trees.stream()
                    .flatMap(tree -> BoundTrees.findAll(tree.decode(catalog), BoundExpression.Call.class).stream())
                    .anyMatch(affectsCall);
        }
    }

    private FunctionRevisions() {}

    /** Returns whether a function of index may have changed since its entries were computed. */
    public static boolean hasChangedFunction(Index index, Catalog catalog) {
        int revision = index.hasZoneHistory() ? ZONE_HISTORY.revision : index.functionRevision();
        return CHANGES.stream().anyMatch(change -> change.revision > revision && change.affectsIndex(index, catalog));
    }

    /** Returns whether the finalization of cluster version 6 has to rebuild index. */
    public static boolean isOutdatedByVersion6(Index index, Catalog catalog) {
        if (index.getExpressions().isEmpty()) {
            return false;
        }
        List<SchemaObject> code = ReachableRoutines.listCodeOfIndex(index, true, catalog);
        // A bound tree names its routine by oid. Only a quoted body resolves the name again.
        List<Routine> quotedRoutines = ReachableRoutines.selectRoutines(code).stream()
                .filter(routine -> routine.findStandardBody(catalog) == null)
                .toList();
        // The migration to cluster version 5 has rebuilt the indexes that CHANGES find outside views.
        return parsesInterval(index, catalog)
                || mayCallHiddenRoutine(quotedRoutines, catalog)
                || (quotedRoutines.stream().anyMatch(FunctionRevisions::hasChangedCall)
                        && CHANGES.stream().noneMatch(change -> change.affectsIndex(index, catalog)))
                || hasChangeBehindView(index, code, catalog);
    }

    /**
     * Returns the routines of the partition key of table, and with includesGenerations also of its generated columns, in which the
     * finalization of cluster version 6 can change a call. Only the operator knows which function the writers' search paths selected.
     */
    public static List<Routine> listAmbiguousCallers(Table table, boolean includesGenerations, Catalog catalog) {
        List<StoredTree> expressions = new ArrayList<>(
                table.partitionKey() == null ? List.of() : table.partitionKey().listExpressions());
        if (includesGenerations) {
            table.columns().stream()
                    .map(Column::generation)
                    .filter(Objects::nonNull)
                    .forEach(expressions::add);
        }
        return expressions.isEmpty() || !catalog.hasVersion5Semantics()
                ? List.of()
                : BuiltinNamesakes.listCallers(expressions, catalog);
    }

    /** Raises 55000 if the finalization of cluster version 6 could leave rows outside the partitions of their keys. */
    public static void checkPartitionKeys(Catalog catalog) {
        for (Table table : catalog.getObjects(Table.class)) {
            List<Routine> callers = listAmbiguousCallers(table, false, catalog).stream()
                    .filter(caller -> caller.schemaOid() == Schema.PUBLIC_OID)
                    .toList();
            if (!callers.isEmpty()) {
                throw SqlException.format(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the finalization could change function %s in the partition key of %s",
                                catalog.getQualifiedName(callers.getFirst()),
                                catalog.getQualifiedName(table))
                        .withHint("Correct each ambiguous call that ordo_outdated_definitions lists.");
            }
        }
    }

    /** Returns whether a correction can affect a part of code that index reaches only through a view. */
    private static boolean hasChangeBehindView(Index index, List<SchemaObject> code, Catalog catalog) {
        List<SchemaObject> codeOutsideViews = ReachableRoutines.listCodeOfIndex(index, false, catalog);
        return code.stream()
                .filter(object -> !codeOutsideViews.contains(object))
                .anyMatch(object -> CHANGES.stream().anyMatch(change -> change.affectsObject(object, catalog))
                        || (object instanceof Routine routine
                                && routine.findStandardBody(catalog) == null
                                && hasChangedCall(routine)));
    }

    /** Returns whether index casts a text of its row to an interval. Its keys may then differ from the values of a session with another IntervalStyle. */
    public static boolean parsesInterval(Index index, Catalog catalog) {
        return index.getExpressions().stream()
                .flatMap(tree -> BoundTrees.findAll(tree.decode(catalog), BoundExpression.Cast.class).stream())
                .anyMatch(cast -> Casts.parsesInterval(cast.operand().type(), cast.type())
                        && !BoundTrees.findAll(cast, BoundExpression.ColumnReference.class)
                                .isEmpty());
    }

    /** Searches the tokens of the quoted body of routine for the calls that CHANGES affect. */
    private static boolean hasChangedCall(Routine routine) {
        List<Token> tokens;
        try {
            tokens = Lexer.tokenize(routine.body());
        } catch (SqlException _) {
            return false; // It has never computed a key.
        }
        return tokens.stream()
                        .anyMatch(token -> token.kind() == Token.Kind.STRING
                                && MSK_NAME.matcher(token.text()).find())
                || QuotedCall.listCalls(tokens).stream().anyMatch(FunctionRevisions::mayBeCorrected);
    }

    private static boolean mayBeCorrected(QuotedCall call) {
        Predicate<String> hasSeveralMatches = regex -> !regex.matches(SIMPLE_REGEX);
        return switch (call.name()) {
            case "to_date", "to_timestamp" -> true;
            case "to_char" -> call.mayMatch(1, CORRECTED_TEMPLATE.asPredicate());
            case "substring" ->
                call.arguments().size() == 2 && !call.isInteger(1) && call.mayMatch(1, hasSeveralMatches);
            case "nullif" -> call.mayMatch(1, _ -> false);
            case "date" -> call.arguments().size() == 1 && !call.mayMatch(0, _ -> false);
            case String name when name.startsWith("regexp_") -> call.mayMatch(1, hasSeveralMatches);
            default ->
                call.mayMatch(
                        ZONE_ARGUMENT_INDEX_BY_FUNCTION.getOrDefault(call.name(), Integer.MAX_VALUE),
                        MSK_NAME.asPredicate());
        };
    }

    /**
     * Returns whether quotedRoutines may call a routine that a built-in function has hidden since the entries of their index were computed. Release 0.4.0 added
     * functions without rebuilding such indexes, and let those of extensions hide a routine under some search paths.
     */
    private static boolean mayCallHiddenRoutine(List<Routine> quotedRoutines, Catalog catalog) {
        return quotedRoutines.stream()
                .anyMatch(routine -> ReachableRoutines.listUnqualifiedWords(routine.body())
                        .anyMatch(word -> HIDING_FUNCTION_NAME.matcher(word).matches()
                                ? catalog.getObjects(Routine.class).stream()
                                        .anyMatch(callee -> callee.name().equals(word))
                                : !BuiltinNamesakes.listSiblings(routine, word, catalog)
                                        .isEmpty()));
    }

    /** Returns whether index may have the entries of release 0.1.0, in which the time zone MSK was always UTC+3. */
    public static boolean mayLackZoneHistory(Index index, Catalog catalog) {
        return !index.hasZoneHistory() && index.functionRevision() == 0 && ZONE_HISTORY.affectsIndex(index, catalog);
    }

    private static boolean mayUseMsk(BoundExpression.Call call) {
        int index = ZONE_ARGUMENT_INDEX_BY_FUNCTION.getOrDefault(call.function().name(), Integer.MAX_VALUE);
        return index < call.arguments().size()
                && mayMatch(call.arguments().get(index), name -> Ascii.equalsIgnoreCase(name, "msk"));
    }

    private static boolean mayUseCorrectedTemplate(BoundExpression.Call call) {
        return call.function().name().equals("to_char")
                && mayMatch(call.arguments().getLast(), CORRECTED_TEMPLATE.asPredicate());
    }

    private static boolean mayMatch(BoundExpression argument, Predicate<String> condition) {
        return !(argument instanceof BoundExpression.Constant constant)
                || (constant.value() instanceof String text && condition.test(text));
    }

    private static boolean mayHaveSeveralMatches(BoundExpression.Call call) {
        return call.function().name().matches("regexp_.*|substring")
                && call.arguments().get(1).type().category() == 'S'
                && mayMatch(call.arguments().get(1), regex -> !regex.matches(SIMPLE_REGEX));
    }
}
