package dev.ordo.statemachine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete result of a statement.
 *
 * @param rowCount the number in commandTag: the rows changed or returned
 */
public record BufferedResult(
        List<@Nullable Object[]> rows, long rowCount, String commandTag, SessionEffects replayEffects) {
    public BufferedResult(List<@Nullable Object[]> rows, long rowCount, String commandTag) {
        this(rows, rowCount, commandTag, SessionEffects.NONE);
    }
}
