package dev.ordo.sql.bound;

import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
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
    /** The rows of a partition that a window function reads. */
    public record Frame(FrameMode mode, FrameBound start, FrameBound end) {}

    /** One end of a frame. Only PRECEDING and FOLLOWING have an offset. */
    public record FrameBound(BoundKind kind, @Nullable BoundExpression offset) {}
}
