package dev.ordo.sql.deparse;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundWindow;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Prints the calls of functions, aggregates and window functions. */
record CallPrinter(PrintContext context) {
    private static final Set<String> KEYWORD_FUNCTIONS = Set.of(
            "current_date",
            "current_timestamp",
            "localtime",
            "localtimestamp",
            "current_user",
            "current_role",
            "session_user",
            "user",
            "current_schema",
            "current_catalog");

    /** The names that start special syntax unless they are quoted. */
    private static final Set<String> SYNTAX_NAMES =
            Set.of("extract", "position", "substring", "overlay", "trim", "overlaps");

    private static final Set<String> SPECIAL_FORMS = Set.of("coalesce", "nullif", "greatest", "least", "grouping");

    static boolean hasCallSyntax(Object node) {
        return switch (node) {
            case BoundExpression.Call call -> !call.function().isOperator();
            case BoundExpression.RoutineCall _,
                    BoundExpression.Coalesce _,
                    BoundExpression.Extremum _,
                    BoundExpression.NullIf _ -> true;
            default -> false;
        };
    }

    /** Prints call in the standard's syntax where that is the usual spelling. */
    String formatBuiltin(BoundExpression.Call call) {
        String name = call.function().name();
        List<BoundExpression> arguments = call.arguments();
        ExpressionPrinter expressions = context.expressions;
        if (hasVisibleRoutine(name)) {
            return formatPlainCall(call);
        } else if (arguments.isEmpty() && KEYWORD_FUNCTIONS.contains(name)) {
            return Ascii.toUpperCase(name);
        } else if (name.equals("extract")
                && arguments.getFirst() instanceof BoundExpression.Constant(SqlType _, String field)
                && field.matches("[a-z]+")) {
            return "EXTRACT(%s FROM %s)".formatted(field, expressions.format(arguments.getLast()));
        }
        return switch (name) {
            case "position" ->
                "POSITION((%s) IN (%s))"
                        .formatted(expressions.format(arguments.getLast()), expressions.format(arguments.getFirst()));
            case "timezone" ->
                "(%s AT TIME ZONE %s)"
                        .formatted(
                                expressions.formatAtom(arguments.getLast()),
                                expressions.formatAtom(arguments.getFirst()));
            case "btrim" ->
                "TRIM(BOTH %sFROM %s)"
                        .formatted(
                                arguments.size() == 1 ? "" : expressions.format(arguments.getLast()) + " ",
                                expressions.format(arguments.getFirst()));
            default -> formatPlainCall(call);
        };
    }

    String formatPlainCall(BoundExpression.Call call) {
        // A polymorphic parameter gives no type to a null.
        List<BoundExpression> arguments = call.arguments().stream()
                .map(argument -> argument instanceof BoundExpression.Constant constant
                                && ConstantPrinter.isAnonymousRecord(constant.type())
                        ? new BoundExpression.Constant(Types.RECORD, constant.value())
                        : argument)
                .toList();
        return formatBuiltinName(call.function().name()) + "(" + context.expressions.formatAll(arguments) + ")";
    }

    String formatSpecialForm(String keyword, List<BoundExpression> operands) {
        return (hasVisibleRoutine(Ascii.toLowerCase(keyword)) ? "pg_catalog." : "") + keyword + "("
                + context.expressions.formatAll(operands) + ")";
    }

    String formatBuiltinName(String name) {
        return (hasVisibleRoutine(name) ? "pg_catalog." : "")
                + (SYNTAX_NAMES.contains(name) ? '"' + name + '"' : Identifiers.quote(name));
    }

    private boolean hasVisibleRoutine(String name) {
        return !listVisibleRoutines(name).isEmpty();
    }

    private List<Routine> listVisibleRoutines(String name) {
        return context.catalog.getRoutines(QualifiedName.of(name), context.searchPath);
    }

    String formatRoutineCall(BoundExpression.RoutineCall call) {
        Routine routine = context.catalog.getObject(call.routineOid(), Routine.class);
        String name = routine.name();
        boolean hasCompetitor = SPECIAL_FORMS.contains(name)
                || !FunctionRegistry.getBuiltin().getOverloads(name).isEmpty()
                || FromPrinter.mayBeBuiltin(name)
                || listVisibleRoutines(name).stream().anyMatch(other -> other.schemaOid() != routine.schemaOid());
        return (hasCompetitor
                        ? Identifiers.quote(context.catalog.getQualifiedName(routine))
                        : context.names.format(routine))
                + "(" + PrintContext.joinItems(call.arguments(), argument -> formatArgument(routine, argument)) + ")";
    }

    private String formatArgument(Routine routine, BoundExpression.Argument argument) {
        Routine.Parameter parameter = routine.getInputParameters().get(argument.parameterIndex());
        String prefix = argument.isNamed()
                ? Identifiers.quote(Objects.requireNonNull(parameter.name())) + " => "
                : parameter.mode() == DdlStatement.ParameterMode.VARIADIC ? "VARIADIC " : "";
        return prefix + context.expressions.format(argument.value());
    }

    String formatAggregate(BoundExpression.Aggregate aggregate) {
        BoundExpression.Call call = aggregate.call();
        if (aggregate.isOrderedSet()) {
            return "%s(%s) WITHIN GROUP (%s)%s"
                    .formatted(
                            formatBuiltinName(call.function().name()),
                            context.expressions.formatAll(aggregate.getDirectArguments()),
                            formatOrder(aggregate.orderBy()),
                            formatFilter(aggregate.filter()));
        }
        return formatBuiltinName(call.function().name()) + "(" + (aggregate.isDistinct() ? "DISTINCT " : "")
                + (call.arguments().isEmpty() ? "*" : context.expressions.formatAll(call.arguments()))
                + (aggregate.orderBy().isEmpty() ? "" : " " + formatOrder(aggregate.orderBy())) + ")"
                + formatFilter(aggregate.filter());
    }

    String formatWindowCall(BoundExpression.WindowCall windowCall) {
        BoundWindow window = windowCall.window();
        StringJoiner clauses = new StringJoiner(" ", " OVER (", ")");
        if (!window.partitionBy().isEmpty()) {
            clauses.add("PARTITION BY " + context.expressions.formatAll(window.partitionBy()));
        }
        if (!window.orderBy().isEmpty()) {
            clauses.add(formatOrder(window.orderBy()));
        }
        BoundWindow.Frame frame = window.frame();
        if (frame != null) {
            clauses.add("%s BETWEEN %s AND %s"
                    .formatted(frame.mode(), formatFrameBound(frame.start()), formatFrameBound(frame.end())));
        }
        BoundExpression.Call call = windowCall.call();
        boolean isStar = call.arguments().isEmpty() && call.function().name().equals("count");
        return (isStar ? formatBuiltinName("count") + "(*)" : formatPlainCall(call))
                + formatFilter(windowCall.filter())
                + clauses;
    }

    private String formatFrameBound(BoundWindow.FrameBound bound) {
        return (bound.offset() == null ? "" : context.expressions.formatAssigned(bound.offset()) + " ")
                + PrintContext.formatKeywords(bound.kind());
    }

    private String formatOrder(List<BoundQuery.SortKey> keys) {
        return "ORDER BY "
                + PrintContext.joinItems(
                        keys, key -> context.expressions.format(key.value()) + QueryPrinter.formatDirection(key));
    }

    private String formatFilter(@Nullable BoundExpression filter) {
        return filter == null ? "" : " FILTER (WHERE " + context.expressions.format(filter) + ")";
    }
}
