package dev.ordo.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A load of a parallel restore, whose other jobs hold most of the site's memory. */
class CopyMemoryTest extends ServerFixture {
    @Test
    void loadCommitsInSmallerParts() throws IOException {
        client.queryRows("CREATE TABLE notes (body text)");
        server.engine.limitMemory(6 << 20);
        client.queryRows("BEGIN; TRUNCATE notes");
        client.add('Q', "COPY notes FROM STDIN").readUntil("G");
        for (int index = 0; index < 600; index++) {
            client.copyData("x".repeat(10_000) + "\n").send();
        }

        assertThat(client.add('c').readUntilReady()).startsWith("C:COPY 600");
        assertThat(client.queryRows("COMMIT; SELECT count(*) FROM notes")).containsExactly("600");
    }
}
