package dev.ordo.recovery.transfer;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ordo.transport.BulkChannel;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of a state transfer. Every message starts with the format version and a kind byte. A control message
 * continues with JSON. A chunk continues with its file offset (64 bits), its data's CRC-32C (32 bits) and the data.
 */
public final class TransferChannel implements AutoCloseable {
    static final int CHUNK_BYTES = 256 << 10;

    private static final byte FORMAT_VERSION = 1;
    private static final byte KIND_CONTROL = 0;
    private static final byte KIND_CHUNK = 1;
    private static final int HEADER_BYTES = 2;
    private static final int CHUNK_HEADER_BYTES = HEADER_BYTES + Long.BYTES + Integer.BYTES;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The donor declined, so repeating the request is useless. */
    static final class RefusedException extends IOException {
        RefusedException(int siteId, String reason) {
            super("site %d refused: %s".formatted(siteId, reason));
        }
    }

    private final BulkChannel channel;
    private final Duration timeout;

    public TransferChannel(BulkChannel channel, Duration timeout) {
        this.channel = channel;
        this.timeout = timeout;
    }

    int getPeerId() {
        return channel.getPeerId();
    }

    public void send(TransferMessage message) throws IOException {
        byte[] json = JSON.writeValueAsBytes(message);
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + json.length);
        channel.send(frame.put(FORMAT_VERSION).put(KIND_CONTROL).put(json).array(), timeout);
    }

    public <T extends TransferMessage> T receive(Class<T> expectedType) throws IOException {
        TransferMessage message = decodeControlMessage(receiveFrame());
        if (!expectedType.isInstance(message)) {
            throw new IOException("site %d sent %s instead of %s"
                    .formatted(getPeerId(), message.getClass().getSimpleName(), expectedType.getSimpleName()));
        }
        return expectedType.cast(message);
    }

    void sendChunk(FileChannel file, long offset, int length) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(CHUNK_HEADER_BYTES + length).position(CHUNK_HEADER_BYTES);
        while (frame.hasRemaining()) {
            if (file.read(frame, offset + frame.position() - CHUNK_HEADER_BYTES) < 0) {
                throw new EOFException("checkpoint file ends before offset=" + (offset + length));
            }
        }
        frame.clear().put(FORMAT_VERSION).put(KIND_CHUNK).putLong(offset).putInt(computeChecksum(frame.array()));
        channel.send(frame.array(), timeout);
    }

    /** Returns the data of the next chunk, or null if it is corrupt or does not start at {@code expectedOffset}. */
    @Nullable
    ByteBuffer receiveChunk(long expectedOffset) throws IOException {
        byte[] frame = receiveFrame();
        if (frame[1] != KIND_CHUNK || frame.length <= CHUNK_HEADER_BYTES) {
            throw new IOException("site %d sent %s instead of a chunk"
                    .formatted(
                            getPeerId(), decodeControlMessage(frame).getClass().getSimpleName()));
        }
        ByteBuffer chunk = ByteBuffer.wrap(frame).position(HEADER_BYTES);
        return chunk.getLong() == expectedOffset && chunk.getInt() == computeChecksum(frame) ? chunk : null;
    }

    private byte[] receiveFrame() throws IOException {
        byte[] frame = channel.receive(timeout);
        if (frame.length < HEADER_BYTES || frame[0] != FORMAT_VERSION) {
            throw new IOException(
                    "site %d does not use state transfer formatVersion=%d".formatted(getPeerId(), FORMAT_VERSION));
        }
        return frame;
    }

    private TransferMessage decodeControlMessage(byte[] frame) throws IOException {
        TransferMessage message =
                JSON.readValue(frame, HEADER_BYTES, frame.length - HEADER_BYTES, TransferMessage.class);
        if (message instanceof TransferMessage.Refusal refusal) {
            throw new RefusedException(getPeerId(), refusal.reason());
        }
        return message;
    }

    private static int computeChecksum(byte[] frame) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame, CHUNK_HEADER_BYTES, frame.length - CHUNK_HEADER_BYTES);
        return (int) checksum.getValue();
    }

    @Override
    public void close() {
        channel.close();
    }
}
