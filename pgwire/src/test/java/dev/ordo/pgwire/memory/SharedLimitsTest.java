package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.PendingLogins;
import dev.ordo.pgwire.testkit.ServerFixture;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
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
}
