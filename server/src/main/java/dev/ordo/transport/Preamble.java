package dev.ordo.transport;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;

/**
 * The 16 plaintext bytes that each end of a connection sends before TLS, the dialer first: "ORDO", the protocol
 * version, the source site, the destination site, the channel (16 bits each), and the run id (32 bits). It only
 * routes: the certificates prove who the ends are.
 *
 * @param channel {@link ConnectionClass#getChannel}, or {@link #BULK_CHANNEL}
 * @param runId drawn at each start of the source, to tell two processes with one site id apart
 */
record Preamble(int version, int sourceId, int destinationId, int channel, int runId) {
    static final int VERSION = 1;
    static final int BULK_CHANNEL = 16;
    private static final int MAGIC = 0x4F52444F;
    private static final int LENGTH = 16;

    static Preamble readFrom(Socket socket) throws IOException {
        byte[] bytes = new byte[LENGTH];
        new DataInputStream(socket.getInputStream()).readFully(bytes);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (buffer.getInt() != MAGIC) {
            throw new ProtocolException("the other end is not an Ordo peer port");
        }
        return new Preamble(buffer.getChar(), buffer.getChar(), buffer.getChar(), buffer.getChar(), buffer.getInt());
    }

    void writeTo(Socket socket) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(LENGTH).putInt(MAGIC);
        buffer.putChar((char) version).putChar((char) sourceId).putChar((char) destinationId);
        socket.getOutputStream()
                .write(buffer.putChar((char) channel).putInt(runId).array());
    }

    /** Checks a received preamble against this site's version and id. */
    void checkCompatibility(int localId) throws ProtocolException {
        if (version != VERSION) {
            throw new ProtocolException("site %d uses peer protocol version %d, but this site supports only version %d"
                    .formatted(sourceId, version, VERSION));
        }
        if (destinationId != localId
                || sourceId == localId
                || (sourceId > Transport.MAX_SITE_ID && channel != BULK_CHANNEL)) {
            throw new ProtocolException("a connection from site %d to site %d reached site %d: check the addresses"
                    .formatted(sourceId, destinationId, localId));
        }
        if (channel != BULK_CHANNEL && channel >= ConnectionClass.values().length) {
            throw new ProtocolException("site %d opened the unknown channel %d".formatted(sourceId, channel));
        }
    }
}
