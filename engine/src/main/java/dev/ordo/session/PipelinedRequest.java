package dev.ordo.session;

import dev.ordo.session.output.Formats;
import org.jspecify.annotations.Nullable;

/**
 * A complete request of one statement that waits in the input buffer: Query, or else Bind, Execute and Sync of the unnamed portal.
 *
 * @param text that of Query, or of a preceding Parse of the unnamed statement; else null
 * @param endOffset the offset in the connection's input at which it ends
 */
public record PipelinedRequest(
        boolean isSimpleQuery,
        @Nullable String text,
        int[] parameterOids,
        BindMessage bind,
        boolean isDescribed,
        long maxRowCount,
        long endOffset) {
    private static final BindMessage NO_PARAMETERS =
            new BindMessage("", "", Formats.TEXT, new byte[Short.BYTES], Formats.TEXT);

    public static PipelinedRequest ofQuery(String text, long endOffset) {
        return new PipelinedRequest(true, text, new int[0], NO_PARAMETERS, true, Long.MAX_VALUE, endOffset);
    }
}
