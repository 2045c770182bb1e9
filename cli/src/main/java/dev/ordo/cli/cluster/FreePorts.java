package dev.ordo.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks the ports of a new cluster. */
public final class FreePorts {
    private FreePorts() {}

    /** Returns a base port whose whole range is free now, below the ports that Linux gives to outgoing connections. */
    public static int findBasePort() {
        return ThreadLocalRandom.current()
                .ints(100, 100, 320)
                .map(index -> index * 100)
                .filter(basePort -> IntStream.rangeClosed(basePort, basePort + ClusterLayout.PORT_RANGE)
                        .allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("found no free range of ports between 10000 and 32000"));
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
