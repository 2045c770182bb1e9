package dev.ordo.sql.bound;

import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The window of an OVER clause, with the clauses of the named window that it extends.
 *
 * @param frame null for the default frame
 */
public record BoundWindow(
        List<BoundExpression> partitionBy,
        List<BoundQuery.SortKey> orderBy,
        @Nullable Frame frame) {
    /** Returns the type in which the offset of a RANGE frame is added to a key of keyType. The sum may exceed the range of keyType. */
    public static SqlType getRangeKeyType(SqlType keyType) {
        return keyType.isSameAs(Types.DATE)
                ? Types.TIMESTAMP
                : keyType.kind() == TypeKind.INTEGER ? Types.INT8 : keyType;
    }

    /** Returns the operator that computes a bound of kind from the key and the offset. */
    public static String getRangeOperator(BoundKind kind, boolean isDescending) {
        return (kind == BoundKind.PRECEDING) == isDescending ? "+" : "-";
    }

    /** The rows of a partition that a window function reads. */
    public record Frame(FrameMode mode, FrameBound start, FrameBound end) {}

    /** One end of a frame. Only PRECEDING and FOLLOWING have an offset. */
    public record FrameBound(BoundKind kind, @Nullable BoundExpression offset) {}
}
