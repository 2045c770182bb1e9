package dev.ordo.pgwire;

import dev.ordo.session.BindMessage;
import dev.ordo.session.ClientSession;
import dev.ordo.session.CommitPipeline;
import dev.ordo.session.PipelineEnd;
import dev.ordo.session.PipelinedRequest;
import dev.ordo.sql.error.SqlException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Examines the messages that have arrived after the current one. */
final class PipelineLookahead {
    /** A larger message is parsed on a worker, in its turn. */
    private static final int MAX_MESSAGE_BYTES = 16 << 10;

    private static final int MAX_REQUEST_MESSAGE_COUNT = 5;

    private PipelineEnd lastEnd = PipelineEnd.OPEN;

    /** The offset in the connection's input up to which lastEnd applies, exclusive. */
    private long lastEndOffset;

    /** Finds what ends the messages after an Execute. It reads each of them once. */
    PipelineEnd findEnd(MessageReader reader, ClientSession session) {
        if (reader.isFollowedBy('S')) {
            return PipelineEnd.SYNC;
        }
        if (reader.getMessageEndOffset() >= lastEndOffset) {
            MessageReader later = reader.openLookahead();
            try {
                lastEnd = readUntilEnd(later, session);
            } catch (SqlException _) {
                lastEnd = PipelineEnd.OPEN; // The dispatch of that message reports the error.
            }
            lastEndOffset = later.getMessageEndOffset();
        }
        return lastEnd;
    }

    /** Offers pipeline the first request that it has not submitted. Returns false if that has not arrived completely. */
    static boolean offerNextRequest(MessageReader reader, CommitPipeline pipeline) {
        MessageReader later = reader.openLookahead();
        later.skipToOffset(pipeline.getSubmittedOffset());
        PipelinedRequest request;
        try {
            if (!hasCompleteRequest(later.openLookahead())) {
                return false;
            }
            request = readRequest(later);
        } catch (SqlException _) {
            request = null; // The message is large, or its dispatch reports the error.
        }
        pipeline.offerRequest(request);
        return true;
    }

    /** Also returns true for the start of a request that has too many messages for {@link #readRequest}. */
    private static boolean hasCompleteRequest(MessageReader later) {
        for (int messageCount = 1; later.nextMessage(MAX_MESSAGE_BYTES); messageCount++) {
            if (later.getMessageType() == 'S'
                    || later.getMessageType() == 'Q'
                    || messageCount == MAX_REQUEST_MESSAGE_COUNT) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable PipelinedRequest readRequest(MessageReader later) {
        if (tryAdvance(later, 'Q')) {
            String text = later.readString();
            later.checkMessageEnd();
            return PipelinedRequest.ofQuery(text, later.getMessageEndOffset());
        }
        boolean hasParse = tryAdvance(later, 'P');
        if (hasParse && !later.readString().isEmpty()) {
            return null;
        }
        String text = hasParse ? later.readString() : null;
        int[] parameterOids = hasParse ? MessageDispatcher.readParameterOids(later) : new int[0];
        if (!tryAdvance(later, 'B')) {
            return null;
        }
        BindMessage bind = MessageDispatcher.readBind(later);
        boolean isDescribed = tryAdvance(later, 'D');
        if (!bind.portalName().isEmpty()
                || (hasParse && !bind.statementName().isEmpty())
                || (isDescribed
                        && (later.readByte() != 'P' || !later.readString().isEmpty() || later.getRemainingLength() > 0))
                || !tryAdvance(later, 'E')
                || !later.readString().isEmpty()) {
            return null;
        }
        long maxRowCount = MessageDispatcher.readMaxRowCount(later);
        return tryAdvance(later, 'S')
                ? new PipelinedRequest(
                        false, text, parameterOids, bind, isDescribed, maxRowCount, later.getMessageEndOffset())
                : null;
    }

    private static boolean tryAdvance(MessageReader later, char type) {
        return later.isFollowedBy(type) && later.nextMessage(MAX_MESSAGE_BYTES);
    }

    private static PipelineEnd readUntilEnd(MessageReader later, ClientSession session) {
        Map<String, String> textsByStatementName = new HashMap<>();
        String boundPortalName = null;
        PipelineEnd boundEnd = null;
        while (later.nextMessage(Integer.MAX_VALUE)) {
            switch (later.getMessageType()) {
                case 'P' -> textsByStatementName.put(later.readString(), later.readString());
                case 'B' -> {
                    boundPortalName = later.readString();
                    String statementName = later.readString();
                    String text = textsByStatementName.get(statementName);
                    boundEnd = text != null ? PipelineEnd.ofStatement(text) : session.findPipelineEnd(statementName);
                }
                case 'E' -> {
                    PipelineEnd end = later.readString().equals(boundPortalName) ? boundEnd : PipelineEnd.OPEN;
                    if (end != null) {
                        return end;
                    }
                }
                case 'D', 'C' -> {}
                case 'Q' -> {
                    return Objects.requireNonNullElse(PipelineEnd.ofStatement(later.readString()), PipelineEnd.OPEN);
                }
                default -> {
                    return later.getMessageType() == 'S' ? PipelineEnd.SYNC : PipelineEnd.OPEN;
                }
            }
        }
        return PipelineEnd.OPEN;
    }
}
