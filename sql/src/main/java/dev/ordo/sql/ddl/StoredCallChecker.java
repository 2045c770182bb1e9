package dev.ordo.sql.ddl;

import com.google.common.base.Ascii;
import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a function that would capture a call in a stored definition. The catalog stores calls by name, so a closer
 * overload would change the keys of an index, and run with the privileges of whoever uses the table or view.
 */
final class StoredCallChecker {
    private final DdlContext context;
    private final Catalog oldCatalog;

    /** Creates the checker before the statement changes the catalog. */
    StoredCallChecker(DdlContext context) {
        this.context = context;
        this.oldCatalog = context.getCatalog();
    }

    /** Checks the routines that have been created, renamed or moved since. */
    void checkNewNames() {
        Catalog catalog = context.getCatalog();
        for (Routine routine : catalog.getObjects(Routine.class)) {
            if (oldCatalog.findObject(routine.oid()) instanceof Routine old
                    && oldCatalog
                            .getQualifiedName(old)
                            .toString()
                            .equals(catalog.getQualifiedName(routine).toString())) {
                continue;
            }
            for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
                if (mentionsName(object, routine) && oldCatalog.findObject(object.oid()) instanceof SchemaObject old) {
                    checkCalls(old, object, routine);
                }
            }
        }
    }

    /** A cheap test without false negatives. */
    private static boolean mentionsName(SchemaObject object, Routine routine) {
        String name = Ascii.toLowerCase(routine.name().replace("\"", "\"\""));
        List<String> texts = object instanceof View view
                ? List.of(view.queryText())
                : listExpressions(object).stream().map(SourceExpression::text).toList();
        return texts.stream().anyMatch(text -> Ascii.toLowerCase(text).contains(name));
    }

    private void checkCalls(SchemaObject oldObject, SchemaObject object, Routine routine) {
        List<Boolean> oldCalls = findCalls(oldCatalog, oldObject, routine);
        if (oldCalls != null && !oldCalls.equals(findCalls(context.getCatalog(), object, routine))) {
            throw SqlException.unsupported("a function \"%s\" that %s \"%s\" would call in place of another"
                            .formatted(routine.name(), AccessControl.describeKind(object), object.name()))
                    .withHint("Choose another name, or drop the existing call first.");
        }
    }

    /** Returns whether each of the object's expressions calls routine, or null if one cannot be bound. */
    private @Nullable List<Boolean> findCalls(Catalog catalog, SchemaObject object, Routine routine) {
        try {
            return context.support.runAsOwner(
                    catalog,
                    object,
                    () -> bindDefinition(catalog, object).stream()
                            .map(dependencies -> dependencies.contains(new View.Dependency(routine.oid(), 0)))
                            .toList());
        } catch (SqlException _) {
            return null;
        }
    }

    private List<List<View.Dependency>> bindDefinition(Catalog catalog, SchemaObject object) {
        if (object instanceof View view) {
            return List.of(context.support
                    .describeQuery(catalog, Parser.parseQuery(view.queryText()))
                    .dependencies());
        }
        Table table = object instanceof Table definition ? definition : null;
        return listExpressions(object).stream()
                .map(source -> context.support
                        .bindExpression(catalog, table, source.expression(), getKind(table, source), null)
                        .getDependencies())
                .toList();
    }

    @SuppressWarnings("ReferenceEquality")
    private static ExpressionKind getKind(@Nullable Table table, SourceExpression source) {
        return table != null && table.triggers().stream().anyMatch(trigger -> trigger.condition() == source)
                ? ExpressionKind.TRIGGER_CONDITION
                : ExpressionKind.CHECK;
    }

    private static List<SourceExpression> listExpressions(SchemaObject object) {
        List<SourceExpression> expressions = new ArrayList<>();
        UnaryOperator<SourceExpression> collector = expression -> {
            expressions.add(expression);
            return expression;
        };
        if (object instanceof Table table) {
            table.mapExpressions(collector).mapTriggerConditions(collector);
        } else if (object instanceof Routine routine) {
            routine.mapExpressions(collector);
        }
        return expressions;
    }
}
