package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A statement that draws from a sequence ahead of its turn, and is then run again. */
class PipelinedSequenceTest extends ServerFixture {
    @Test
    void pipelineLeavesNoGaps() throws IOException {
        client.queryRows("CREATE SEQUENCE tickets; CREATE TABLE sales (id bigint PRIMARY KEY)");
        client.queryRows("INSERT INTO sales VALUES (nextval('tickets'))");
        // A commit that takes time lets the next request run ahead.
        server.engine.messageListener = _ -> LockSupport.parkNanos(5_000_000);
        int pairCount = 20;
        for (int index = 0; index < pairCount; index++) {
            client.pipeline("INSERT INTO sales VALUES (nextval('tickets'))").add('S');
            client.pipeline("SELECT nextval('tickets'), nextval('tickets')").add('S');
        }
        client.send();

        for (int index = 0; index < pairCount; index++) {
            assertThat(client.readUntilReady()).contains("C:INSERT 0 1");
            assertThat(client.readUntilReady()).contains("D:%d|%d".formatted(3 * index + 3, 3 * index + 4));
        }
    }
}
