package dev.ordo.sql.deparse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.analyzer.AnalysisContext;
import dev.ordo.sql.analyzer.Analyzer;
import dev.ordo.sql.analyzer.Dialect;
import dev.ordo.sql.analyzer.RoutineParameters;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.FunctionId;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.system.SystemFunctions;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Prints and encodes the tree of every statement and stored definition in the comparison scripts. */
class RoundTripTest {
    private static final FunctionRegistry FUNCTIONS = FunctionRegistry.getBuiltin()
            .extend(StatefulFunctions.createDefinitions(List.of()))
            .extend(SystemFunctions.DEFINITIONS);

    private final TestDatabase database = new TestDatabase();
    private final Set<String> differences = new LinkedHashSet<>();
    private int treeCount;

    static List<Path> listScripts() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/comparison"))) {
            return files.filter(file -> file.toString().endsWith(".sql"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void treesSurviveTheDeparserAndTheCodec(Path script) throws IOException {
        for (String text : Splitter.onPattern("\n(?=\\S)").trimResults().split(Files.readString(script))) {
            if (text.startsWith("--")) {
                continue;
            }
            Catalog oldCatalog = loadCatalog();
            try {
                database.execute(text);
            } catch (SqlException _) {
                continue;
            }
            if (Parser.parseStatement(text).statement() instanceof DmlStatement statement
                    && loadCatalog().getVersion().equals(oldCatalog.getVersion())) {
                BoundStatement tree = createAnalyzer(getSessionPath(), null).analyzeStatement(statement);
                assertThat(StoredTree.of(tree).decode(oldCatalog)).as(text).isEqualTo(tree);
                checkTree(
                        text,
                        tree,
                        deparser -> deparser.formatStatement(tree),
                        (printed, path) -> analyzeStatement(printed, path, null));
            }
            loadCatalog().getObjects(SchemaObject.class).stream()
                    .filter(_ -> !loadCatalog().getVersion().equals(oldCatalog.getVersion()))
                    .forEach(this::checkDefinitions);
        }
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(treeCount).isGreaterThan(10);
    }

    private void checkDefinitions(SchemaObject object) {
        Catalog catalog = loadCatalog();
        View view = Materialization.findDefinition(object);
        if (view != null) {
            BoundQuery query = view.query().decode(catalog, BoundQuery.class);
            checkTree(
                    view.name(),
                    query,
                    deparser -> deparser.formatStatement(query),
                    (printed, path) -> analyzeStatement(printed, path, null));
        } else if (object instanceof Routine routine && routine.standardBody() != null) {
            StandardBody body = routine.findStandardBody(catalog);
            checkTree(
                    routine.name(),
                    body.statements(),
                    deparser -> deparser.formatBody(routine, new StandardBody(body.statements(), false)),
                    (printed, path) -> Parser.parseScript(printed.replaceAll("^BEGIN ATOMIC|END$", "")).stream()
                            .map(parsed -> analyzeStatement(parsed.text(), path, routine))
                            .toList());
        } else if (object instanceof Table table) {
            for (StoredTree stored : table.listTrees()) {
                BoundExpression tree = stored.decodeExpression(catalog, table);
                DdlSupport.ExpressionKind kind =
                        table.triggers().stream().anyMatch(trigger -> stored.equals(trigger.condition()))
                                ? DdlSupport.ExpressionKind.TRIGGER_CONDITION
                                : table.rowSecurity() != null
                                        ? DdlSupport.ExpressionKind.POLICY
                                        : DdlSupport.ExpressionKind.CHECK;
                checkTree(
                        table.name(),
                        tree,
                        deparser -> deparser.formatExpression(table, stored),
                        (printed, path) -> createAnalyzer(path, null)
                                .analyzeExpression(
                                        table,
                                        kind,
                                        Parser.parseExpression(printed).expression(),
                                        tree.type()));
            }
        }
    }

    private void checkTree(
            String source,
            Object tree,
            Function<Deparser, String> printer,
            BiFunction<String, List<String>, Object> analyzer) {
        treeCount++;
        for (boolean isPretty : new boolean[] {false, true}) {
            List<String> searchPath = isPretty ? getSessionPath() : List.of();
            String printed = "";
            try {
                printed = printer.apply(new Deparser(loadCatalog(), searchPath, createSession(), isPretty));
                Object expected = normalizeTree(tree);
                Object actual = normalizeTree(analyzer.apply(printed, searchPath));
                if (!actual.equals(expected)) {
                    throw new IllegalStateException(describeDifference(expected.toString(), actual.toString()));
                }
            } catch (RuntimeException e) {
                // As in PostgreSQL, no text can tell a routine from a later overload that only adds a default.
                if (e instanceof SqlException error && error.state() == SqlState.AMBIGUOUS_FUNCTION) {
                    return;
                }
                differences.add("%s\n  printed: %s\n  %s".formatted(source, printed.replaceAll("\\s+", " "), e));
                return;
            }
        }
    }

    private static String describeDifference(String expected, String actual) {
        List<String> texts = Stream.of(expected, actual)
                .map(text -> text.replaceAll(", context=\\w+", ""))
                .toList();
        int start = Math.max(
                0,
                Arrays.mismatch(texts.getFirst().toCharArray(), texts.getLast().toCharArray()) - 30);
        return texts.stream()
                .map(text -> text.substring(start, Math.min(text.length(), start + 150)))
                .collect(Collectors.joining("\n  became "));
    }

    /** Removes what only the printed text depends on, and the forms that PostgreSQL prints as an equivalent one. */
    private static Object normalizeTree(Object tree) {
        return BoundTrees.transform(tree, node -> switch (node) {
            case BoundFromItem.RelationRange range ->
                new BoundFromItem.RelationRange(range.id(), null, range.relationOid());
            case BoundFromItem.CommonTableRange range ->
                new BoundFromItem.CommonTableRange(range.id(), null, range.tableId(), List.of());
            case BoundFromItem.SubqueryRange range ->
                new BoundFromItem.SubqueryRange(range.id(), null, range.query(), range.isLateral(), List.of());
            case BoundFromItem.FunctionRange range ->
                new BoundFromItem.FunctionRange(
                        range.id(),
                        null,
                        range.calls(),
                        range.withOrdinality(),
                        range.hasColumnDefinitions(),
                        List.of());
            case BoundFromItem.Join join ->
                new BoundFromItem.Join(join.type(), join.left(), join.right(), join.condition(), List.of());
            case BoundExpression.And and ->
                new BoundExpression.And(and.operands().stream()
                        .flatMap(operand -> operand instanceof BoundExpression.And inner
                                ? inner.operands().stream()
                                : Stream.of(operand))
                        .toList());
            case BoundExpression.Or or ->
                new BoundExpression.Or(or.operands().stream()
                        .flatMap(operand -> operand instanceof BoundExpression.Or inner
                                ? inner.operands().stream()
                                : Stream.of(operand))
                        .toList());
            case BoundExpression.FieldSelection(
                    BoundExpression.WholeRow row,
                    int relationOid,
                    int columnId,
                    SqlType type) -> new BoundExpression.ColumnReference(row.rangeId(), relationOid, columnId, type);
            case BoundExpression.Row row
            when row.type().findRelationOid() == 0 -> new BoundExpression.Row(row.fields(), Types.RECORD);
            case BoundExpression.Cast(BoundExpression.Row row, SqlType type, CastContext _)
            when type.isSameAs(Types.RECORD) -> row;
            case BoundExpression.Cast cast
            when cast.type().equals(cast.operand().type().withoutModifier()) -> cast.operand();
            case BoundExpression.Cast(BoundExpression.Constant constant, SqlType type, CastContext _)
            when constant.value() == null -> new BoundExpression.Constant(type, null);
            // INSERT casts the columns of its query again.
            case OutputColumn(String name, BoundExpression.Cast cast)
            when cast.context() == CastContext.ASSIGNMENT -> new OutputColumn(name, cast.operand());
            case BoundExpression.ArrayConstructor array ->
                new BoundExpression.ArrayConstructor(
                        array.elements(), array.type().withoutModifier());
            case BoundExpression.Case choice when choice.operand() != null -> substituteValue(choice, choice.operand());
            case BoundExpression.NullIf nullIf -> substituteValue(nullIf, nullIf.value());
            case BoundExpression.Subquery subquery
            when subquery.query().body() instanceof BoundQuery.Select select
                    && select.from().size() == 1
                    && select.from().getFirst() instanceof BoundFromItem.SubqueryRange range
                    && subquery.type().kind() == TypeKind.RECORD
                    && range.query().body() instanceof BoundQuery.Select inner
                    && inner.from().isEmpty() ->
                new BoundExpression.Row(OutputColumn.listValues(inner.columns()), Types.RECORD);
            case BoundExpression.Let let -> substituteValue(let.body(), let.value());
            case BoundExpression.Not(
                    BoundExpression.ArrayComparison(BoundExpression.Call call, BoundExpression array, boolean isAll))
            when !isAll && call.function().name().equals("=") ->
                new BoundExpression.ArrayComparison(
                        new BoundExpression.Call(
                                new FunctionId("<>", call.function().parameterTypeOids()),
                                call.arguments(),
                                call.type()),
                        array,
                        true);
            case BoundExpression.Cast(BoundExpression.ArrayConstructor array, SqlType type, CastContext context)
            when type.isArray() ->
                new BoundExpression.ArrayConstructor(
                        array.elements().stream()
                                .<BoundExpression>map(
                                        element -> new BoundExpression.Cast(element, type.elementType(), context))
                                .toList(),
                        type);
            default -> node;
        });
    }

    private static BoundExpression substituteValue(BoundExpression body, BoundExpression value) {
        return BoundTrees.transform(body, node -> node instanceof BoundExpression.Placeholder ? value : node);
    }

    private BoundStatement analyzeStatement(String text, List<String> searchPath, Routine routine) {
        return createAnalyzer(searchPath, routine)
                .analyzeStatement((DmlStatement) Parser.parseStatement(text).statement());
    }

    private Analyzer createAnalyzer(List<String> searchPath, Routine routine) {
        AnalysisContext context = new AnalysisContext(
                loadCatalog(), FUNCTIONS, SiteObjects.NONE, null, searchPath, Dialect.STANDARD, createSession());
        RoutineParameters parameters = routine == null ? null : new RoutineParameters(loadCatalog(), routine);
        return new Analyzer(
                context, parameters == null ? List.of() : parameters.getTypes(), parameters, new PlanningBudget());
    }

    private ValueContext createSession() {
        return database.getEngine().createValueContext(database.getTransaction(), database);
    }

    private List<String> getSessionPath() {
        return Catalog.expandSearchPath(database.getSearchPath(), database.getRoleName());
    }

    private Catalog loadCatalog() {
        return database.getEngine().getCatalogStore().load(database.getTransaction());
    }
}
