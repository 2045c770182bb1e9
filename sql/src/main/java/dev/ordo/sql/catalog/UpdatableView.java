package dev.ordo.sql.catalog;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundTrees;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A view whose rows can be changed, because each is one row of source, which is a table or another such view. */
public record UpdatableView(
        View view,
        BoundQuery.Select select,
        BoundFromItem.RelationRange source,
        @Nullable UpdatableView sourceView) {
    /** Returns null if the rows of view cannot be changed. isSetReturning takes the name of a built-in function. */
    public static @Nullable UpdatableView tryCreate(Catalog catalog, View view, Predicate<String> isSetReturning) {
        Deque<UpdatableView> levels = new ArrayDeque<>();
        Object relation = view;
        while (relation instanceof View level) {
            if (!(level.query().decode(catalog) instanceof BoundQuery query
                    && query.with() == null
                    && query.limit() == null
                    && query.offset() == null
                    && query.body() instanceof BoundQuery.Select select
                    && !select.isDistinct()
                    && select.distinctOn().isEmpty()
                    && select.groupBy().isEmpty()
                    && select.having() == null
                    && select.from().size() == 1
                    && select.from().getFirst() instanceof BoundFromItem.RelationRange source
                    && BoundTrees.findAll(query, BoundExpression.Aggregate.class).stream()
                            .noneMatch(call -> call.queryId() == query.id())
                    && !hasWindowOrSetCall(select, catalog, isSetReturning))) {
                return null;
            }
            levels.push(new UpdatableView(level, select, source, null));
            relation = catalog.findObject(source.relationOid());
        }
        UpdatableView result = null;
        for (UpdatableView level : levels) {
            result = new UpdatableView(level.view, level.select, level.source, result);
        }
        return relation instanceof Table table && table.materialization() == null ? result : null;
    }

    private static boolean hasWindowOrSetCall(Object node, Catalog catalog, Predicate<String> isSetReturning) {
        if (node instanceof BoundExpression.WindowCall
                || (node instanceof BoundExpression.Call call
                        && isSetReturning.test(call.function().name()))
                || (node instanceof BoundExpression.RoutineCall routineCall
                        && catalog.getObject(routineCall.routineOid(), Routine.class)
                                .returnsSet())) {
            return true;
        }
        List<Object> children = new ArrayList<>();
        BoundTrees.forEachChild(node, children::add);
        return children.stream()
                .anyMatch(
                        child -> !(child instanceof BoundQuery) && hasWindowOrSetCall(child, catalog, isSetReturning));
    }

    /** Returns this view and those below it, outermost first. */
    public List<UpdatableView> listLevels() {
        return Stream.iterate(this, Objects::nonNull, UpdatableView::sourceView).toList();
    }

    public Table getTable(Catalog catalog) {
        return catalog.getTable(listLevels().getLast().source.relationOid());
    }

    /** Returns the column of the table that the view's column with columnId shows, or null if that is computed. */
    public @Nullable Column findTableColumn(Catalog catalog, int columnId) {
        int id = columnId;
        for (UpdatableView level : listLevels()) {
            if (!(level.select.columns().get(level.view.getColumnIndex(id)).value()
                            instanceof BoundExpression.ColumnReference column
                    && column.columnId() > 0)) {
                return null;
            }
            id = column.columnId();
        }
        return getTable(catalog).getColumn(id);
    }
}
