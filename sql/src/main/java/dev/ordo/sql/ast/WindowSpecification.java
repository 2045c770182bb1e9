package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The window of an OVER or WINDOW clause.
 *
 * @param baseName the named window that this one extends; {@code OVER w} has nothing else
 * @param frame null for the default frame
 */
public record WindowSpecification(
        @Nullable String baseName,
        List<Expression> partitionBy,
        List<SortKey> orderBy,
        @Nullable Frame frame) {

    /** The rows of a partition that a window function reads. */
    public record Frame(FrameMode mode, FrameBound start, FrameBound end) {}

    /** The unit of a frame's offsets. */
    public enum FrameMode {
        ROWS,
        RANGE,
        GROUPS
    }

    /** One end of a frame. Only PRECEDING and FOLLOWING have an {@code offset}. */
    public record FrameBound(BoundKind kind, @Nullable Expression offset) {}

    /** The kinds of frame bound, in row order. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }
}
