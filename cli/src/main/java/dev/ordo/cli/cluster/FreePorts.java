package dev.ordo.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Finds and checks the ports of a new cluster. */
public final class FreePorts {
    /** Covers the time until a new cluster's processes listen. */
    private static final long RESERVATION_SECONDS = 60;

    private FreePorts() {}

    /**
     * Returns a base port whose whole range is free now, below the ports that Linux gives to outgoing connections. No other call,
     * in any process, returns it for {@link #RESERVATION_SECONDS}.
     */
    public static int findBasePort() {
        return ThreadLocalRandom.current()
                .ints(100, 100, 320)
                .map(index -> index * 100)
                .filter(basePort -> IntStream.rangeClosed(basePort, basePort + ClusterLayout.PORT_RANGE)
                        .allMatch(FreePorts::isFree))
                .filter(FreePorts::tryReservePort)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("found no free range of ports between 10000 and 32000"));
    }

    /** Listens on basePort, which a cluster itself does not use. */
    private static boolean tryReservePort(int basePort) {
        try {
            var socket = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress());
            var _ = ForkJoinPool.commonPool()
                    .schedule(
                            () -> {
                                socket.close();
                                return basePort;
                            },
                            RESERVATION_SECONDS,
                            TimeUnit.SECONDS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Throws if another program listens on a port of {@code layout}. */
    static void checkPorts(ClusterLayout layout) throws IOException {
        for (int site = 1; site <= layout.countSites(); site++) {
            checkPort(layout.getClientPort(site));
            checkPort(layout.getPeerPort(site));
            checkPort(layout.getAdminPort(site));
        }
        checkPort(layout.getEmulatorPort());
    }

    private static void checkPort(int port) throws IOException {
        if (!isFree(port)) {
            throw new IOException("port %d is in use or reserved; choose another --base-port".formatted(port));
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
