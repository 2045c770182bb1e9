package dev.ordo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void reservesARangeBeforeItsClusterListens() {
        int basePort = FreePorts.findBasePort();

        assertThatThrownBy(() -> new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress()).close())
                .isInstanceOf(BindException.class);
    }
}
