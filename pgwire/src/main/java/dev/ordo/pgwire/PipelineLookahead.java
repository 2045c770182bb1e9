package dev.ordo.pgwire;

import dev.ordo.session.ClientSession;
import dev.ordo.session.PipelineEnd;
import dev.ordo.sql.error.SqlException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Finds what ends the messages that have arrived after an Execute. It reads each of them once. */
final class PipelineLookahead {
    private PipelineEnd lastEnd = PipelineEnd.OPEN;

    /** The offset in the connection's input up to which lastEnd applies, exclusive. */
    private long lastEndOffset;

    PipelineEnd findEnd(MessageReader reader, ClientSession session) {
        if (reader.isFollowedBy('S')) {
            return PipelineEnd.SYNC;
        }
        if (reader.getReceivedByteCount() - reader.getBufferedLength() >= lastEndOffset) {
            MessageReader later = reader.openLookahead();
            try {
                lastEnd = readUntilEnd(later, session);
            } catch (SqlException _) {
                lastEnd = PipelineEnd.OPEN; // The dispatch of that message reports the error.
            }
            lastEndOffset = reader.getReceivedByteCount() - later.getBufferedLength();
        }
        return lastEnd;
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
