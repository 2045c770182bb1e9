package dev.ordo.pgwire;

import static dev.ordo.pgwire.MessageReader.createProtocolError;

import dev.ordo.changestream.pgoutput.ChangeSender;
import dev.ordo.session.BindMessage;
import dev.ordo.session.ClientSession;
import dev.ordo.session.output.Formats;
import dev.ordo.sql.error.SqlException;
import java.util.regex.Pattern;

/** Decodes the messages of an authenticated client and calls its session. */
final class MessageDispatcher {
    private static final String MESSAGE_TYPES = "BDESPQCHFdcf";
    private static final Pattern QUERY_START = Pattern.compile("\\s*+(?:select|with)", Pattern.CASE_INSENSITIVE);

    private static final Pattern DATA_STATEMENT_START =
            Pattern.compile("\\s*+(?:insert|update|delete|merge|call|select|with)", Pattern.CASE_INSENSITIVE);

    private MessageDispatcher() {}

    /**
     * Handles the current message of {@code reader}, which is not Terminate.
     *
     * @throws SqlException if the connection cannot continue
     */
    static void dispatch(MessageReader reader, ClientSession session) {
        char type = reader.getMessageType();
        if (MESSAGE_TYPES.indexOf(type) < 0) {
            throw createProtocolError("invalid frontend message type " + (int) type);
        }
        if (session.isSkippingUntilSync() && type != 'S') {
            return;
        }
        try {
            if (session.isCopyingIn()) {
                dispatchDuringCopy(type, reader, session);
            } else {
                dispatchRequest(type, reader, session);
            }
        } catch (SqlException e) {
            session.rejectMessage(e, type == 'Q' || type == 'F');
        }
    }

    /** Handles the current message of {@code reader} during a change stream. */
    static void dispatchDuringStream(MessageReader reader, ChangeSender sender) {
        switch (reader.getMessageType()) {
            case 'd' -> sender.handleFeedback(reader.readBytes(reader.getRemainingLength()));
            case 'c', 'X' -> sender.requestEnd();
            case 'H' -> {}
            default ->
                throw createProtocolError(
                        "unexpected message type %c during START_REPLICATION".formatted(reader.getMessageType()));
        }
    }

    /** Returns whether the current message is an Execute that must wait for the type of its successor. It stays unread. */
    static boolean needsNextMessage(MessageReader reader, ClientSession session) {
        if (reader.getMessageType() != 'E' || reader.peekTypeAfter('C') != 0 || session.isCopyingIn()) {
            return false;
        }
        try {
            return session.dependsOnNextMessage(reader.readString());
        } catch (SqlException _) {
            return false; // Its dispatch reports the error.
        } finally {
            reader.rewindMessage();
        }
    }

    /** Returns whether the current message of {@code reader} is Bind, Parse or Query. */
    static boolean startsStatement(MessageReader reader) {
        char type = reader.getMessageType();
        return type == 'B' || type == 'P' || type == 'Q';
    }

    /** Returns whether a message that {@link #startsStatement} starts a query outside an update. It stays unread. */
    static boolean startsQuery(MessageReader reader, ClientSession session) {
        char type = reader.getMessageType();
        // The query of a session that mostly updates usually opens an update, as in load, change and save.
        if (session.isUpdating() || session.runsMostlyUpdates()) {
            return false;
        }
        try {
            String firstField = reader.readString();
            return type == 'B'
                    ? session.isQuery(reader.readString())
                    : QUERY_START
                            .matcher(type == 'P' ? reader.readString() : firstField)
                            .lookingAt();
        } catch (SqlException _) {
            return false; // Its dispatch reports the error.
        } finally {
            reader.rewindMessage();
        }
    }

    /**
     * Returns whether a message that {@link #startsStatement} runs the first statement of a transaction that may update. BEGIN is none,
     * because a client that ignored its refusal would commit the following statements one by one. The message stays unread.
     */
    static boolean startsUpdate(MessageReader reader, ClientSession session) {
        char type = reader.getMessageType();
        if (type == 'P' || !session.isBeforeFirstStatement() || startsQuery(reader, session)) {
            return false;
        }
        try {
            String firstField = reader.readString();
            return type == 'B'
                    ? session.isDataStatement(reader.readString())
                    : DATA_STATEMENT_START.matcher(firstField).lookingAt();
        } catch (SqlException _) {
            return false; // Its dispatch reports the error.
        } finally {
            reader.rewindMessage();
        }
    }

    private static void dispatchRequest(char type, MessageReader reader, ClientSession session) {
        if ((type == 'S' || type == 'Q') && reader.getBufferedLength() > 0 && !reader.isFollowedBy('X')) {
            session.expectNextRequest();
        }
        switch (type) {
            case 'B' -> session.bind(readBind(reader), reader.peekTypeAfter('D') == 'E');
            case 'E' -> {
                String portalName = reader.readString();

                session.execute(
                        portalName,
                        readMaxRowCount(reader),
                        reader.peekTypeAfter('C') == 'S',
                        reader.lookahead.findEnd(reader, session));
            }
            case 'S' -> session.sync();
            case 'P' -> session.parse(reader.readString(), reader.readString(), readParameterOids(reader));
            case 'D' -> {
                if (readIsPortal(reader)) {
                    session.describePortal(readLastString(reader));
                } else {
                    session.describeStatement(readLastString(reader));
                }
            }
            case 'C' -> {
                if (readIsPortal(reader)) {
                    session.closePortal(readLastString(reader));
                } else {
                    session.closeStatement(readLastString(reader));
                }
            }
            case 'Q' -> session.query(readLastString(reader));
            case 'H' -> session.flush();
            case 'F' -> throw SqlException.unsupported("the fast-path function call");
            default -> {
                // CopyData, CopyDone and CopyFail keep arriving after a COPY has failed.
            }
        }
    }

    private static void dispatchDuringCopy(char type, MessageReader reader, ClientSession session) {
        switch (type) {
            case 'd' -> {
                int length = reader.getRemainingLength();
                session.copyData(reader.getArray(), reader.skip(length), length);
            }
            case 'c' -> session.copyDone();
            case 'f' -> session.copyFail(readLastString(reader));
            case 'H', 'S' -> {
                // The protocol ignores these, because a client sends them before it learns that the statement is COPY.
            }
            default -> throw createProtocolError("unexpected message type %c during COPY from stdin".formatted(type));
        }
    }

    /** Reads the last field of Execute. */
    static long readMaxRowCount(MessageReader reader) {
        int maxRowCount = reader.readInt();
        reader.checkMessageEnd();
        return maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE;
    }

    /** Reads the last field of Parse. */
    static int[] readParameterOids(MessageReader reader) {
        int[] parameterOids = new int[reader.readUnsignedShort()];
        for (int index = 0; index < parameterOids.length; index++) {
            parameterOids[index] = reader.readInt();
        }
        reader.checkMessageEnd();
        return parameterOids;
    }

    static BindMessage readBind(MessageReader reader) {
        String portalName = reader.readString();
        String statementName = reader.readString();
        Formats parameterFormats = reader.readFormats();
        byte[] parameters = reader.readValueList();
        Formats resultFormats = reader.readFormats();
        reader.checkMessageEnd();
        return new BindMessage(portalName, statementName, parameterFormats, parameters, resultFormats);
    }

    private static boolean readIsPortal(MessageReader reader) {
        int kind = reader.readByte();
        if (kind != 'P' && kind != 'S') {
            throw createProtocolError("invalid Describe or Close subtype " + kind);
        }
        return kind == 'P';
    }

    private static String readLastString(MessageReader reader) {
        String value = reader.readString();
        reader.checkMessageEnd();
        return value;
    }
}
