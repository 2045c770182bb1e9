package dev.ordo.transaction.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.memory.MemoryPool;
import dev.ordo.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionRegistryTest {
    private static final int MEBIBYTE = 1 << 20;

    private final SessionRegistry registry = new SessionRegistry(new MemoryPool(10 * MEBIBYTE));
    private final List<String> terminations = new ArrayList<>();

    private SessionActivity openSession(int processId) {
        SessionActivity session = new SessionActivity(
                new SessionActivity.Identity(processId, 10, "ordo", "::1", 1), new SessionActivity.Control() {
                    @Override
                    public void setKeepalive(long idleSeconds, long intervalSeconds, long probeCount) {}

                    @Override
                    public void cancelStatement() {}

                    @Override
                    public void terminate(SqlException error) {
                        terminations.add(processId + ":" + error.code());
                    }
                });
        registry.register(session, -1);
        return session;
    }

    @Test
    void terminatesOnlyTheLargestSession() {
        SessionActivity largest = openSession(1);
        registry.addBytes(largest, 5 * MEBIBYTE);
        registry.addBytes(openSession(2), 4 * MEBIBYTE);
        assertThat(terminations).isEmpty();

        registry.addBytes(openSession(3), 2 * MEBIBYTE);
        registry.addBytes(openSession(4), MEBIBYTE);
        registry.unregister(largest);
        registry.addBytes(openSession(5), 2 * MEBIBYTE);
        assertThat(terminations).containsExactly("1:53200");
    }
}
