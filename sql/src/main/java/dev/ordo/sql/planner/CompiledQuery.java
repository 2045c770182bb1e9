package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.type.CastContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** A source and the expressions on its rows that form the result. */
record CompiledQuery(LogicalPlan source, List<NamedValue> columns) {
    /** Creates a query whose columns are slots, which source sets. */
    static CompiledQuery ofSlots(LogicalPlan source, List<Scalar.Slot> slots) {
        return new CompiledQuery(
                source,
                slots.stream()
                        .map(slot -> new NamedValue(slot.toString(), slot))
                        .toList());
    }

    /** Creates a query whose columns need no names. */
    static CompiledQuery ofValues(LogicalPlan source, List<Scalar> values) {
        return new CompiledQuery(
                source,
                values.stream().map(value -> new NamedValue("value", value)).toList());
    }

    List<Scalar> getValues() {
        return NamedValue.getValues(columns);
    }

    CompiledQuery withValues(List<Scalar> values) {
        return new CompiledQuery(
                source,
                IntStream.range(0, values.size())
                        .mapToObj(i -> columns.get(i).withValue(values.get(i)))
                        .toList());
    }

    CompiledQuery withNames(List<String> names) {
        return new CompiledQuery(
                source,
                IntStream.range(0, names.size())
                        .mapToObj(i -> columns.get(i).withName(names.get(i)))
                        .toList());
    }

    /** Returns the query with every column in a slot of its source, and so computed once for each row. */
    CompiledQuery project(CompilerContext context) {
        return project(context, true);
    }

    /** @param isReferenced false to compute a column only if it is volatile or {@link CompilerContext#readColumn} reads it */
    CompiledQuery project(CompilerContext context, boolean isReferenced) {
        List<Scalar> values = new ArrayList<>();
        List<Scalar.Slot> slots = new ArrayList<>();
        List<Scalar> expressions = new ArrayList<>();
        for (NamedValue column : columns) {
            Scalar value = column.value();
            if (value instanceof Scalar.Slot slot && source.outputs.get(slot.getIndex())) {
                values.add(value);
            } else {
                slots.add(context.createSlot(value.getType(), column.name()));
                context.referencedSlots.set(slots.getLast().getIndex(), isReferenced || value.isVolatile());
                expressions.add(value);
                values.add(slots.getLast());
            }
        }
        return new CompiledQuery(
                slots.isEmpty() ? source : new LogicalPlan.Projection(source, slots, expressions),
                withValues(values).columns);
    }

    /** As {@link #project}, for only the columns whose order of evaluation can be observed. */
    CompiledQuery projectSideEffects(CompilerContext context) {
        CompiledQuery projected = new CompiledQuery(
                        source,
                        columns.stream()
                                .filter(column -> EvaluationOrder.dependsOnOrder(column.value()))
                                .toList())
                .project(context);
        Iterator<NamedValue> computedColumns = projected.columns.iterator();
        List<NamedValue> newColumns = new ArrayList<>(columns);
        newColumns.replaceAll(
                column -> EvaluationOrder.dependsOnOrder(column.value()) ? computedColumns.next() : column);
        return new CompiledQuery(projected.source, newColumns);
    }

    /** Returns a source that computes the columns into slots, cast to their types. */
    LogicalPlan projectInto(List<Scalar.Slot> slots, CompilerContext context) {
        List<Scalar> values = IntStream.range(0, slots.size())
                .mapToObj(i -> context.scalars.createCast(
                        columns.get(i).value(), slots.get(i).getType(), CastContext.IMPLICIT))
                .toList();
        return new LogicalPlan.Projection(source, slots, values);
    }
}
