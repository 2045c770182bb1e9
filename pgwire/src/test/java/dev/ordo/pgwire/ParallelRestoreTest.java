package dev.ordo.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** The statements that the jobs of {@code pg_restore --jobs} send at the same time. */
class ParallelRestoreTest extends ServerFixture {
    @Test
    void loadSurvivesChangesToOtherTables() throws IOException {
        client.queryRows("CREATE TABLE a (n int); CREATE TABLE b (n serial)");
        client.queryRows("BEGIN; TRUNCATE TABLE ONLY a");
        client.add('Q', "COPY a FROM STDIN").readUntil("G");
        client.add('d', (Object) "1\n2\n".getBytes(UTF_8)).add('c').readUntilReady();
        otherClient.queryRows("BEGIN; TRUNCATE TABLE ONLY b; INSERT INTO b VALUES (1); COMMIT");
        otherClient.queryRows("SELECT setval('b_n_seq', 1)");
        otherClient.queryRows("ALTER TABLE b ADD PRIMARY KEY (n)");

        assertThat(client.query("COMMIT")).startsWith("C:COMMIT");
        assertThat(client.queryRows("TABLE a")).containsExactly("1", "2");
    }

    @Test
    void secondIndexBuildOfATableWaitsForTheFirst() throws IOException {
        otherClient.queryRows("SCHEMA CHANGE START ONLINE CREATE INDEX ON seats (sold)");

        assertThat(client.query("ALTER TABLE seats ADD note text")).contains("E:55006");
        client.queryRows("SET lock_timeout = 200");
        assertThat(client.query("ALTER TABLE seats ADD UNIQUE (sold)")).contains("E:55P03");
        client.queryRows("RESET lock_timeout");

        client.add('Q', "ALTER TABLE seats ADD UNIQUE (sold)").send();
        await().until(() -> !otherClient
                .queryRows("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'ALTER%'")
                .isEmpty());
        String changeId =
                otherClient.queryRows("SELECT id FROM ordo_schema_changes").getFirst();
        otherClient.queryRows("SCHEMA CHANGE STEP " + changeId + " ROWS 10");
        otherClient.queryRows("SCHEMA CHANGE FINISH " + changeId);

        assertThat(client.readUntilReady()).containsExactly("C:ALTER TABLE", "Z:I");
        assertThat(client.queryRows("SELECT count(*) FROM pg_index WHERE indisvalid"))
                .containsExactly("3");
    }

    @Test
    void concurrentSetvalCallsAllCommit() throws Exception {
        List<Future<List<String>>> results = new ArrayList<>();
        for (int job = 0; job < 16; job++) {
            client.queryRows("CREATE SEQUENCE s" + job);
        }
        try (ExecutorService jobs = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int job = 0; job < 16; job++) {
                String name = "s" + job;
                results.add(jobs.submit(() -> {
                    try (WireClient jobClient = server.connect()) {
                        for (int value = 1; value <= 5; value++) {
                            jobClient.queryRows("SELECT setval('" + name + "', " + value + ")");
                        }
                        return jobClient.queryRows("SELECT last_value FROM " + name);
                    }
                }));
            }
        }

        for (Future<List<String>> result : results) {
            assertThat(result.get()).containsExactly("5");
        }
    }
}
