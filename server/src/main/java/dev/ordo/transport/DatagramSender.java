package dev.ordo.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends datagrams without a queue: one that the kernel does not take at once is lost, as on the network. With Linux's
 * segmentation offload, consecutive datagrams of one size pass the network stack as one buffer. Protocol thread only.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class DatagramSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatagramSender.class);
    private static final int SOL_UDP = 17;
    private static final int UDP_SEGMENT = 103;
    private static final int MAX_SEGMENT_COUNT = 64;
    private static final int MAX_BUFFER_BYTES = 65_000;
    private static final int NO_DESCRIPTOR = -1;
    private static final MethodHandle SET_SOCKET_OPTION = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("setsockopt"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT),
                    Linker.Option.critical(true));

    private final DatagramChannel socket;
    private final int descriptor;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_BUFFER_BYTES);
    private boolean hasOffload;

    /** The size at which the kernel splits each buffer, or 0 if it splits none. */
    private int segmentBytes;

    DatagramSender(DatagramChannel socket) {
        this.socket = socket;
        descriptor = findDescriptor(socket);
        hasOffload = descriptor != NO_DESCRIPTOR && trySetSegmentBytes(0);
    }

    /** The JDK offers neither the socket option nor the descriptor. */
    private static int findDescriptor(DatagramChannel socket) {
        try {
            return PlatformDependent.hasUnsafe()
                    ? PlatformDependent.getInt(
                            socket,
                            PlatformDependent.objectFieldOffset(
                                    socket.getClass().getDeclaredField("fdVal")))
                    : NO_DESCRIPTOR;
        } catch (NoSuchFieldException _) {
            return NO_DESCRIPTOR;
        }
    }

    void sendDatagrams(List<byte[]> datagrams, InetSocketAddress destination) {
        int index = 0;
        while (index < datagrams.size()) {
            int firstIndex = index;
            int firstBytes = datagrams.get(index).length;
            buffer.clear().put(datagrams.get(index++));
            // Only the last segment of a buffer may be shorter than the first.
            while (hasOffload
                    && index < Math.min(datagrams.size(), firstIndex + MAX_SEGMENT_COUNT)
                    && datagrams.get(index - 1).length == firstBytes
                    && datagrams.get(index).length <= Math.min(firstBytes, buffer.remaining())) {
                buffer.put(datagrams.get(index++));
            }
            if (index == firstIndex + 1) {
                trySendDatagram(destination);
            } else if (!(segmentBytes == firstBytes || trySetSegmentBytes(firstBytes)) || !trySendBuffer(destination)) {
                sendWithoutOffload(datagrams.subList(firstIndex, index), destination);
            }
        }
    }

    /** The kernel refuses the offload on some routes, such as those of IPsec. */
    private void sendWithoutOffload(List<byte[]> datagrams, InetSocketAddress destination) {
        for (byte[] datagram : datagrams) {
            buffer.clear().put(datagram);
            if (!trySendDatagram(destination)) {
                return;
            }
        }
        hasOffload = false;
        LOGGER.info("The route to {} has no UDP segmentation offload, so datagrams are sent singly", destination);
    }

    private boolean trySendDatagram(InetSocketAddress destination) {
        return (segmentBytes == 0 || trySetSegmentBytes(0)) && trySendBuffer(destination);
    }

    private boolean trySendBuffer(InetSocketAddress destination) {
        try {
            socket.send(buffer.flip(), destination);
            return true;
        } catch (IOException exception) {
            LOGGER.debug("Cannot send a datagram to {}", destination, exception);
            return false;
        }
    }

    private boolean trySetSegmentBytes(int byteCount) {
        int result;
        try {
            result = (int) SET_SOCKET_OPTION.invokeExact(
                    descriptor, SOL_UDP, UDP_SEGMENT, MemorySegment.ofArray(new int[] {byteCount}), Integer.BYTES);
        } catch (Throwable failure) {
            throw new AssertionError("cannot call setsockopt", failure);
        }
        if (result == 0) {
            segmentBytes = byteCount;
        }
        return result == 0;
    }
}
