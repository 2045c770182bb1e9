package dev.ordo.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnavailableSiteTest {
    private static final int UPDATE_RATE = 2000;

    @Test
    void offersTheFullRateToASiteThatNeverAnswersUntilAborted() throws Exception {
        try (var site = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            LoadGenerator generator = createGenerator(site.getLocalPort(), System.currentTimeMillis() + 1000);
            RunResult result = generator.run(second -> {
                if (second == 2) {
                    generator.abort();
                }
            });
            assertThat(result.updatesBySecond().get(1).getCount(Statistics.Counter.FAILURE))
                    .isCloseTo(UPDATE_RATE, withinPercentage(15));
        }
    }

    @Test
    void failsWithoutAStartTimeIfNoSiteAcceptsConnections() throws Exception {
        try (var reservedPort = new Socket()) {
            reservedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            assertThatThrownBy(() ->
                            createGenerator(reservedPort.getLocalPort(), 0).run(_ -> {}))
                    .isInstanceOf(SQLException.class)
                    .hasMessageContaining("refused");
        }
    }

    private static LoadGenerator createGenerator(int port, long startEpochMillis) {
        var endpoints = List.of(new Endpoint("jdbc:postgresql://127.0.0.1:%d/ordo".formatted(port), "ordo", ""));
        var settings = new RunSettings(
                endpoints,
                1,
                1,
                Workload.PEAK,
                UPDATE_RATE,
                0,
                RunSettings.Burst.NONE,
                0,
                3600,
                8,
                startEpochMillis,
                300,
                1,
                false,
                false);
        return new LoadGenerator(settings, new PrintStream(OutputStream.nullOutputStream()));
    }
}
