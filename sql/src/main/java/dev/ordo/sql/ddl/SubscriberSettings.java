package dev.ordo.sql.ddl;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the expressions that are immutable here, but depend on a setting when a PostgreSQL subscriber evaluates them. */
final class SubscriberSettings {
    /** Their text depends on DateStyle, bytea_output or extra_float_digits. */
    private static final Set<TypeKind> SETTING_DEPENDENT_KINDS =
            Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.BYTEA, TypeKind.FLOAT);

    /** The supported abbreviations that have another offset if timezone_abbreviations is India or Australia. */
    private static final Pattern AMBIGUOUS_ZONE = Pattern.compile("(?i)(?<![a-z])(?:cst|est|ist|sast)(?![a-z])");

    private SubscriberSettings() {}

    /** Returns whether a setting of the subscriber can change the value of expression, which was analyzed from sourceText. */
    static boolean mayChangeValue(BoundExpression expression, String sourceText, Catalog catalog) {
        List<BoundExpression> nodes = new ArrayList<>(BoundTrees.findAll(expression, BoundExpression.class));
        List<Routine> routines = ReachableRoutines.listForExpressions(List.of(StoredTree.of(expression)), catalog);
        routines.stream()
                .flatMap(routine -> routine.listTrees().stream())
                .forEach(tree -> nodes.addAll(BoundTrees.findAll(tree.decode(catalog), BoundExpression.class)));
        return nodes.stream().anyMatch(node -> convertsSettingDependentValue(node) || mayUseAmbiguousZone(node))
                || routines.stream().anyMatch(routine -> mayConvertParameter(routine, catalog))
                || (nodes.stream().anyMatch(node -> node.type().innermostType().kind() == TypeKind.TIMESTAMPTZ)
                        && hasAmbiguousZone(sourceText));
    }

    /** A quoted body has no bound tree, so only the signature of routine shows a conversion to text. */
    private static boolean mayConvertParameter(Routine routine, Catalog catalog) {
        return routine.findStandardBody(catalog) == null
                && routine.returnType().scalarType().category() == 'S'
                && routine.getCallParameters().stream()
                        .anyMatch(parameter -> SETTING_DEPENDENT_KINDS.contains(
                                parameter.type().innermostType().kind()));
    }

    private static boolean mayUseAmbiguousZone(BoundExpression node) {
        return node instanceof BoundExpression.Call call
                && call.function().name().equals("timezone")
                && call.arguments().getFirst().type().category() == 'S'
                && !(call.arguments().getFirst() instanceof BoundExpression.Constant(var _, String zone)
                        && !AMBIGUOUS_ZONE.matcher(zone).find());
    }

    private static boolean convertsSettingDependentValue(BoundExpression node) {
        List<BoundExpression> operands = switch (node) {
            case BoundExpression.Cast cast -> List.of(cast.operand());
            case BoundExpression.Call call when call.function().name().equals("||") -> call.arguments();
            default -> List.of();
        };
        return node.type().scalarType().category() == 'S'
                && operands.stream()
                        .anyMatch(operand -> SETTING_DEPENDENT_KINDS.contains(
                                operand.type().innermostType().kind()));
    }

    private static boolean hasAmbiguousZone(String sourceText) {
        return Lexer.tokenize(sourceText).stream()
                .anyMatch(token -> token.kind() == Token.Kind.STRING
                        && AMBIGUOUS_ZONE.matcher(token.text()).find());
    }
}
