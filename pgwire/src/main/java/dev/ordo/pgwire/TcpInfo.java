package dev.ordo.pgwire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.ordo.storage.platform.NativeFunctions;
import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * What Linux knows of a connection's peer.
 *
 * @param unansweredCount the retransmissions and probes since the peer last answered
 * @param silenceMillis the time since its last acknowledgement
 */
record TcpInfo(int unansweredCount, long silenceMillis) {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;

    // Offsets in struct tcp_info.
    private static final int RETRANSMITS_OFFSET = 2;
    private static final int PROBES_OFFSET = 3;
    private static final int LAST_ACK_RECEIVED_OFFSET = 56;
    private static final int PREFIX_BYTES = 60;

    private static final MethodHandle GET_SOCKET_OPTION = NativeFunctions.link(
            "getsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    /** Returns null if the socket is closed, or the platform does not tell. */
    static @Nullable TcpInfo readFrom(SocketChannel socket) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment info = arena.allocate(PREFIX_BYTES, Integer.BYTES);
            int result = (int) GET_SOCKET_OPTION.invokeExact(
                    getDescriptor(socket), IPPROTO_TCP, TCP_INFO, info, arena.allocateFrom(JAVA_INT, PREFIX_BYTES));
            // Another connection may have got the descriptor of a closed one.
            return result != 0 || !socket.isOpen()
                    ? null
                    : new TcpInfo(
                            Byte.toUnsignedInt(info.get(JAVA_BYTE, RETRANSMITS_OFFSET))
                                    + Byte.toUnsignedInt(info.get(JAVA_BYTE, PROBES_OFFSET)),
                            Integer.toUnsignedLong(info.get(JAVA_INT, LAST_ACK_RECEIVED_OFFSET)));
        } catch (Throwable e) {
            throw NativeFunctions.propagate(e);
        }
    }

    /** The JDK has no accessor for it. Returns -1 without the launcher's {@code --sun-misc-unsafe-memory-access=allow}. */
    static int getDescriptor(SocketChannel socket) throws NoSuchFieldException {
        return PlatformDependent.hasUnsafe()
                ? PlatformDependent.getInt(
                        socket,
                        PlatformDependent.objectFieldOffset(socket.getClass().getDeclaredField("fdVal")))
                : -1;
    }
}
