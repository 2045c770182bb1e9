package dev.ordo.sql.textbinder;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.CastContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** A source and the expressions on its rows that form the result. A literal among them may still have no type. */
record BoundQuery(LogicalPlan source, List<NamedValue> columns) {
    List<Scalar> getValues() {
        return NamedValue.getValues(columns);
    }

    BoundQuery withValues(List<Scalar> values) {
        return new BoundQuery(
                source,
                IntStream.range(0, values.size())
                        .mapToObj(i -> columns.get(i).withValue(values.get(i)))
                        .toList());
    }

    /** Gives the columns without a type the type text. */
    BoundQuery resolveUnknowns(Binder binder) {
        return withValues(
                getValues().stream().map(binder.coercions::resolveUnknown).toList());
    }

    /** Returns the query with every column in a slot of its source, and so computed once for each row. */
    BoundQuery project(Binder binder) {
        return project(binder, true);
    }

    /** @param isReferenced false to compute a column only if it is volatile or {@link Binder#readColumn} reads it */
    BoundQuery project(Binder binder, boolean isReferenced) {
        List<Scalar> values = new ArrayList<>();
        List<Scalar.Slot> slots = new ArrayList<>();
        List<Scalar> expressions = new ArrayList<>();
        for (NamedValue column : columns) {
            Scalar value = binder.coercions.resolveUnknown(column.value());
            if (value instanceof Scalar.Slot slot && source.outputs.get(slot.getIndex())) {
                values.add(value);
            } else {
                slots.add(binder.createSlot(value.getType(), column.name()));
                binder.referencedSlots.set(slots.getLast().getIndex(), isReferenced || value.isVolatile());
                expressions.add(value);
                values.add(slots.getLast());
            }
        }
        return new BoundQuery(
                slots.isEmpty() ? source : new LogicalPlan.Projection(source, slots, expressions),
                withValues(values).columns);
    }

    /** As {@link #project}, for only the columns whose order of evaluation can be observed. */
    BoundQuery projectSideEffects(Binder binder) {
        BoundQuery projected = new BoundQuery(
                        source,
                        columns.stream()
                                .filter(column -> EvaluationOrder.dependsOnOrder(column.value()))
                                .toList())
                .project(binder);
        Iterator<NamedValue> computedColumns = projected.columns.iterator();
        List<NamedValue> newColumns = new ArrayList<>(columns);
        newColumns.replaceAll(
                column -> EvaluationOrder.dependsOnOrder(column.value()) ? computedColumns.next() : column);
        return new BoundQuery(projected.source, newColumns);
    }

    /** Returns a source that computes the columns into slots, cast to their types. */
    LogicalPlan projectInto(List<Scalar.Slot> slots, Binder binder) {
        List<Scalar> values = IntStream.range(0, slots.size())
                .mapToObj(i -> binder.coercions.coerce(
                        columns.get(i).value(), slots.get(i).getType(), CastContext.IMPLICIT))
                .toList();
        return new LogicalPlan.Projection(source, slots, values);
    }
}
