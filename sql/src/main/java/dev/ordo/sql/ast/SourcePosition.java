package dev.ordo.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * Where a node starts in the parsed text. All positions are equal, so that syntax trees compare by
 * structure.
 *
 * @param offset the zero-based char index, or -1 for a node that has no source text
 */
public record SourcePosition(int offset) {
    public static final SourcePosition NONE = new SourcePosition(-1);

    /** Returns the one-based position of an error report, or 0 if there is none. */
    public int toErrorPosition() {
        return offset + 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SourcePosition;
    }

    @Override
    public int hashCode() {
        return 0;
    }
}
