package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.bound.BoundWindow;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.Window;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.TypeKind;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the operations whose result depends on the order in which their input arrives, and so on the plan: by breaking ties, by
 * rounding, or by choosing among equal values such as 1.0 and 1.00. A function that is not listed here counts as such.
 */
public final class OrderDependence {
    private OrderDependence() {}

    /** Returns whether one of keys has equal values that can be told apart. */
    public static boolean hasInexactKey(List<? extends Scalar> keys) {
        return keys.stream().anyMatch(key -> !KeyCodec.isLossless(key.getType()));
    }

    /** Returns whether source is sorted without ties. */
    public static boolean hasTotalOrder(LogicalPlan source) {
        return switch (source) {
            case LogicalPlan.Sorted sorted -> isUnique(sorted.input, sorted.keys);
            case LogicalPlan.Projection projection -> hasTotalOrder(projection.input);
            default -> false;
        };
    }

    static boolean isOrderSensitive(AggregateCall call) {
        return switch (call.function().definition().name()) {
            case "count", "regr_count", "bool_and", "bool_or", "every", "bit_and", "bit_or", "bit_xor" -> false;
            case "sum", "avg", "variance", "var_pop", "var_samp", "stddev", "stddev_pop", "stddev_samp" ->
                call.function().argumentTypes().getFirst().kind() == TypeKind.FLOAT
                        || (call.isDistinct() && hasInexactKey(call.arguments()));
            case "min", "max" -> hasInexactKey(call.arguments());
            default -> true;
        };
    }

    /** Returns whether one of calls can tell apart the rows of input that have equal keys. */
    static boolean isOrderSensitive(LogicalPlan input, List<Ordering> keys, List<Window.WindowCall> calls) {
        return calls.stream().anyMatch(OrderDependence::distinguishesPeers) && !isUnique(input, keys);
    }

    private static boolean distinguishesPeers(Window.WindowCall call) {
        if (call.aggregate() == null) {
            return !List.of("rank", "dense_rank", "percent_rank", "cume_dist").contains(call.name());
        }
        BoundWindow.Frame frame = call.frame();
        return isOrderSensitive(call.aggregate())
                || (frame.mode() == FrameMode.ROWS
                        && (frame.start().kind() != BoundKind.UNBOUNDED_PRECEDING
                                || frame.end().kind() != BoundKind.UNBOUNDED_FOLLOWING));
    }

    /** Returns true only if no two rows of source have equal keys. */
    private static boolean isUnique(LogicalPlan source, List<Ordering> keys) {
        return switch (source) {
            case LogicalPlan.Projection projection -> isUnique(projection.input, keys);
            case LogicalPlan.Windowed window -> isUnique(window.input, keys);
            case LogicalPlan.InnerJoin join -> join.inputs.stream().allMatch(input -> isUnique(input, keys));
            case LogicalPlan.TableRows rows -> {
                Index primaryKey = rows.table.findPrimaryKey();
                BitSet slots = LogicalPlan.collectSlots(keys.stream()
                        .map(Ordering::expression)
                        .filter(Scalar.Slot.class::isInstance)
                        .toList());
                yield primaryKey != null
                        && primaryKey.isUnique()
                        && primaryKey.getColumnIds().stream()
                                .allMatch(id -> slots.get(rows.firstSlot + rows.table.getColumnIndex(id)));
            }
            default -> false;
        };
    }
}
