package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.ordo.pgwire.PendingLogins;
import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One client that exhausts a shared limit does not lock the others out. */
class SharedLimitsTest extends ServerFixture {
    @Test
    void sessionWithTooManyLocksLeavesSomeToOthers() throws IOException {
        assertThat(client.query("SELECT count(pg_advisory_lock(id)) FROM generate_series(1, 20001) id"))
                .contains("E:53200");

        assertThat(otherClient.queryRows("SELECT pg_try_advisory_xact_lock(0)")).containsExactly("t");
    }

    @Test
    void newConnectionReplacesOnlyAStalledLogin() {
        PendingLogins logins = new PendingLogins(2);
        Channel oldest = new EmbeddedChannel();
        Channel newer = new EmbeddedChannel();
        assertThat(logins.tryAdd(oldest, 0)).isTrue();
        assertThat(logins.tryAdd(newer, 1)).isTrue();
        assertThat(logins.tryAdd(new EmbeddedChannel(), 2)).isFalse();

        assertThat(logins.tryAdd(new EmbeddedChannel(), TimeUnit.SECONDS.toNanos(6)))
                .isTrue();
        assertThat(oldest.isOpen()).isFalse();
        assertThat(newer.isOpen()).isTrue();
    }

    @Test
    void hostThatKeepsConnectingLeavesLoginsToOthers() {
        PendingLogins logins = new PendingLogins(10);
        List<Channel> channels =
                Stream.generate(() -> createChannel("10.0.0.1")).limit(10).toList();
        channels.forEach(channel -> assertThat(logins.tryAdd(channel, 0)).isTrue());
        Channel other = createChannel("10.0.0.2");

        assertThat(logins.tryAdd(other, 1)).isTrue();

        assertThat(logins.tryAdd(createChannel("10.0.0.1"), 2)).isFalse();
        assertThat(channels).filteredOn(Channel::isOpen).hasSize(9);
        assertThat(other.isOpen()).isTrue();
    }

    private static Channel createChannel(String host) {
        return new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return InetSocketAddress.createUnresolved(host, 1);
            }
        };
    }

    @Test
    void clientWithManySessionsLeavesLocksToOthers() throws IOException {
        client.queryRows("SELECT count(pg_advisory_lock(id)) FROM generate_series(1, 19000) id");
        try (Closer closer = Closer.create()) {
            for (int index = 0; index < 125; index++) {
                WireClient session = server.connect();
                closer.register(session::close);
                session.queryRows("SELECT count(pg_advisory_lock_shared(-id)) FROM generate_series(1, 8) id");
            }

            assertThat(otherClient.queryRows("SELECT pg_try_advisory_xact_lock(0)"))
                    .containsExactly("t");
            assertThat(otherClient.queryRows(
                            "SELECT bool_and(pg_try_advisory_lock(-id)) FROM generate_series(11, 18) id"))
                    .containsExactly("t");
            assertThat(otherClient.query("SELECT pg_try_advisory_xact_lock(0)")).contains("E:53200");
        }
    }
}
