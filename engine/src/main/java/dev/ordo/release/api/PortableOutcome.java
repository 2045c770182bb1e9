package dev.ordo.release.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the previous release has decided for a transaction. The fields are those of the state machine's outcomes. */
public sealed interface PortableOutcome {
    /** encodedWrites is a step that holds only the writes to apply */
    record Replayed(
            byte[] conflictKey, List<@Nullable PortableResult> results, boolean leavesRequestId, byte[] encodedWrites)
            implements PortableOutcome {}

    record Conflict(
            byte[] key,
            String reason,
            int stepIndex,
            @Nullable PortableResult result,
            @Nullable PortableError error) implements PortableOutcome {}

    record Failed(PortableError error) implements PortableOutcome {}

    /** A still earlier release may have decided otherwise, so the site must stop. */
    record Undecidable(String message) implements PortableOutcome {}
}
