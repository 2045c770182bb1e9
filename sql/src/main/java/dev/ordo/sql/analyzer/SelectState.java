package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Query;
import java.util.List;
import java.util.function.Supplier;

/** Tracks which clause of one SELECT is being analyzed, and the aggregate, window and set-returning calls found so far. */
final class SelectState {
    /** The parts of a SELECT that allow different calls. */
    enum Position {
        /** FROM or WHERE. */
        INPUT,
        GROUP_KEY,
        HAVING,
        /** The select list, ORDER BY or DISTINCT ON. */
        OUTPUT,
        AGGREGATE_ARGUMENT,
        WINDOW_ARGUMENT;

        boolean allowsAggregates() {
            return this == HAVING || this == OUTPUT || this == WINDOW_ARGUMENT;
        }

        boolean allowsWindows() {
            return this == OUTPUT;
        }

        boolean allowsSets() {
            return this == OUTPUT || this == GROUP_KEY;
        }

        boolean isArgument() {
            return this == AGGREGATE_ARGUMENT || this == WINDOW_ARGUMENT;
        }
    }

    final int queryId;
    final WindowAnalyzer windows;
    Position position = Position.INPUT;
    boolean hasAggregate;
    boolean hasWindowCall;
    int setCallCount;

    SelectState(int queryId, List<Query.NamedWindow> namedWindows) {
        this.queryId = queryId;
        this.windows = new WindowAnalyzer(namedWindows);
    }

    <T> T analyzeAt(Position newPosition, Supplier<T> action) {
        Position outerPosition = position;
        position = newPosition;
        T result = action.get();
        position = outerPosition;
        return result;
    }
}
