package dev.ordo.pgwire;

import com.google.common.primitives.Ints;
import dev.ordo.session.output.Formats;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Utf8;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A connection's input buffer. It frames frontend messages and decodes the fields of the current one. */
final class MessageReader {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_IDLE_CAPACITY = 8 << 10;
    private static final int LARGE_MESSAGE_BYTES = 256 << 10;
    private static final int MAX_LOOKAHEAD_BYTES = 1 << 10;

    final PipelineLookahead lookahead = new PipelineLookahead();

    /** Null in a lookahead. */
    private final @Nullable Semaphore largeMessageBudget;

    /** The part of the budget that is held, from a large message's header until the message has been handled. */
    private int reservedBytes;

    private boolean isReservedMessageComplete;

    /** The length of the next message if the budget has refused it, or 0. */
    private int refusedBytes;

    private byte[] buffer = new byte[INITIAL_CAPACITY];
    private int end;
    private long receivedByteCount;

    /** The current message's unread fields are {@code [position, messageEnd)}. */
    private int position;

    private int messageStart;
    private int messageEnd;
    private char messageType;

    MessageReader(@Nullable Semaphore largeMessageBudget) {
        this.largeMessageBudget = largeMessageBudget;
    }

    /** Appends received bytes, which invalidates the current message. */
    void append(ByteBuf data) {
        int length = data.readableBytes();
        int retainedLength = getBufferedLength();
        if (retainedLength == 0 || end + length > buffer.length) {
            int requiredLength = retainedLength + length;
            byte[] target = requiredLength > buffer.length ? new byte[requiredLength + requiredLength / 2] : buffer;
            System.arraycopy(buffer, messageEnd, target, 0, retainedLength);
            buffer = target;
            position = 0;
            messageEnd = 0;
            end = retainedLength;
        }
        data.readBytes(buffer, end, length);
        end += length;
        receivedByteCount += length;
    }

    /** Frees a large buffer that has no data left, which invalidates the current message. */
    void trim() {
        if (buffer.length > MAX_IDLE_CAPACITY && getBufferedLength() == 0) {
            buffer = new byte[INITIAL_CAPACITY];
            position = 0;
            messageEnd = 0;
            end = 0;
        }
    }

    /** Returns the memory of the last large message to the site's budget. */
    void releaseBudget() {
        Objects.requireNonNull(largeMessageBudget).release(reservedBytes);
        reservedBytes = 0;
        isReservedMessageComplete = false;
    }

    long getReceivedByteCount() {
        return receivedByteCount;
    }

    /** Returns whether an incomplete message holds a part of the site's budget. */
    boolean isReceivingLargeMessage() {
        return reservedBytes > 0 && !isReservedMessageComplete;
    }

    /** Returns the length of that message. */
    int getReservedLength() {
        return reservedBytes;
    }

    /** Returns the length of the next message if {@link #nextMessage} has failed only for lack of budget, or else 0. */
    int getRefusedLength() {
        return refusedBytes;
    }

    /** Returns the bytes of the incomplete message that have not arrived. */
    int getMissingLength() {
        return 1 + reservedBytes - getBufferedLength();
    }

    int getCapacity() {
        return buffer.length;
    }

    /** Returns the number of bytes that follow the current message. */
    int getBufferedLength() {
        return end - messageEnd;
    }

    /** Advances to the next message. Returns false if it is incomplete, or has no budget yet. */
    boolean nextMessage(int maxMessageBytes) {
        if (isReservedMessageComplete) {
            releaseBudget();
        }
        int typeIndex = messageEnd;
        if (!frameMessage(typeIndex + 1, maxMessageBytes)) {
            return false;
        }
        messageStart = typeIndex;
        messageType = (char) (buffer[typeIndex] & 0xff);
        return true;
    }

    /** Makes {@link #nextMessage} return the current message again. */
    void unreadMessage() {
        position = messageStart;
        messageEnd = messageStart;
        isReservedMessageComplete = false;
    }

    /** Returns to the first field of the current message. */
    void rewindMessage() {
        position = messageStart + 1 + Integer.BYTES;
    }

    /** Advances to the next message of the start-up phase, which has no type. Returns false if it is incomplete. */
    boolean nextStartupPacket(int maxMessageBytes) {
        return frameMessage(messageEnd, maxMessageBytes);
    }

    private boolean frameMessage(int lengthIndex, int maxMessageBytes) {
        if (end - lengthIndex < Integer.BYTES) {
            return false;
        }
        int length = getInt(lengthIndex);
        if (length < Integer.BYTES) {
            throw createProtocolError("invalid message length " + length);
        }
        if (length > maxMessageBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "messageBytes=%d exceeds maxMessageBytes=%d".formatted(length, maxMessageBytes));
        }
        if (length > LARGE_MESSAGE_BYTES && reservedBytes == 0) {
            if (largeMessageBudget == null) {
                throw new SqlException(SqlState.OUT_OF_MEMORY, "a lookahead has no memory for messageBytes=" + length);
            }
            if (!largeMessageBudget.tryAcquire(length)) {
                refusedBytes = length;
                return false;
            }
            refusedBytes = 0;
            reservedBytes = length;
        }
        if (end - lengthIndex < length) {
            return false;
        }
        isReservedMessageComplete = reservedBytes > 0;
        position = lengthIndex + Integer.BYTES;
        messageEnd = lengthIndex + length;
        return true;
    }

    /** Returns whether the next message has begun to arrive, and is of {@code type}. */
    boolean isFollowedBy(char type) {
        return messageEnd < end && buffer[messageEnd] == type;
    }

    /** Returns the type of the first later message that is not a short one of skippedType, or 0 if that has not begun to arrive. */
    char peekTypeAfter(char skippedType) {
        int index = messageEnd;
        while (index < end && buffer[index] == skippedType) {
            if (end - index <= Integer.BYTES) {
                return 0;
            }
            int length = getInt(index + 1);
            if (length < Integer.BYTES || length > MAX_LOOKAHEAD_BYTES - (index - messageEnd)) {
                return skippedType;
            }
            index += 1 + length;
        }
        return index < end ? (char) (buffer[index] & 0xff) : 0;
    }

    /** Returns a reader of the later messages that have arrived. It is valid as long as the current message, and refuses large ones. */
    MessageReader openLookahead() {
        MessageReader later = new MessageReader(null);
        later.buffer = buffer;
        later.end = end;
        later.receivedByteCount = receivedByteCount;
        later.messageEnd = messageEnd;
        return later;
    }

    /** Returns the offset in the connection's input at which the current message ends. */
    long getMessageEndOffset() {
        return receivedByteCount - getBufferedLength();
    }

    /** Skips the messages up to offset in the connection's input, if there are any. */
    void skipToOffset(long offset) {
        if (offset > getMessageEndOffset()) {
            messageEnd += (int) (offset - getMessageEndOffset());
            position = messageEnd;
        }
    }

    char getMessageType() {
        return messageType;
    }

    /** Returns the array that the result of {@link #skip} indexes. */
    byte[] getArray() {
        return buffer;
    }

    int getRemainingLength() {
        return messageEnd - position;
    }

    /** Advances by {@code length} bytes and returns the index of the first. */
    int skip(int length) {
        if (length < 0 || length > getRemainingLength()) {
            throw createProtocolError("insufficient data left in message");
        }
        position += length;
        return position - length;
    }

    int readByte() {
        return buffer[skip(1)] & 0xff;
    }

    int readUnsignedShort() {
        return (readByte() << 8) | readByte();
    }

    int readInt() {
        return getInt(skip(Integer.BYTES));
    }

    /** Reads a zero-terminated string. */
    String readString() {
        int length = 0;
        while (position + length < messageEnd && buffer[position + length] != 0) {
            length++;
        }
        int start = skip(length + 1);
        return length == 0 ? "" : Utf8.decode(buffer, start, length);
    }

    String readText(int length) {
        return Utf8.decode(buffer, skip(length), length);
    }

    byte[] readBytes(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    /** Returns the bytes of a count and of that many values, each with its length, or -1 for null. */
    byte[] readValueList() {
        int start = position;
        for (int valueCount = readUnsignedShort(); valueCount > 0; valueCount--) {
            int length = readInt();
            skip(length == -1 ? 0 : length);
        }
        return Arrays.copyOfRange(buffer, start, position);
    }

    /** Reads a count and that many format codes. */
    Formats readFormats() {
        int count = readUnsignedShort();
        int start = position;
        int binaryCount = 0;
        for (int index = 0; index < count; index++) {
            binaryCount += readFormatCode() ? 1 : 0;
        }
        if (binaryCount == 0 || binaryCount == count) {
            return Formats.repeatFormat(binaryCount > 0, Math.max(count, 1));
        }
        position = start;
        boolean[] binaryFlags = new boolean[count];
        for (int index = 0; index < count; index++) {
            binaryFlags[index] = readFormatCode();
        }
        return new Formats(binaryFlags);
    }

    private boolean readFormatCode() {
        int code = readUnsignedShort();
        if (code > 1) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
        }
        return code == 1;
    }

    void checkMessageEnd() {
        if (position != messageEnd) {
            throw createProtocolError("invalid message format: %d trailing bytes".formatted(getRemainingLength()));
        }
    }

    private int getInt(int index) {
        return Ints.fromBytes(buffer[index], buffer[index + 1], buffer[index + 2], buffer[index + 3]);
    }

    static SqlException createProtocolError(String message) {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
