package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.Test;

class OversizedCommitTest {
    @Test
    void omitsAnInvocationWithManyUndoneEscrowChanges() {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE events (name text PRIMARY KEY, sold int)");
        client.run("ALTER TABLE events ALTER sold SET (escrow = unchecked)");
        client.run(
                "INSERT INTO events SELECT string_agg(md5(i::text), ''), 0 FROM generate_series(0, 2499) i GROUP BY i / 250");
        long initialByteCount = cluster.getOrderedByteCount();
        client.execute("SELECT sold FROM events");
        client.run("""
                DO $$ BEGIN
                    FOR i IN 1..20 LOOP
                        BEGIN
                            UPDATE events SET sold = sold + 1;
                            RAISE EXCEPTION 'undo';
                        EXCEPTION WHEN raise_exception THEN NULL;
                        END;
                    END LOOP;
                    UPDATE events SET sold = sold + 1;
                END $$""");

        assertThat(cluster.getOrderedByteCount() - initialByteCount).isLessThan(1 << 20);
        assertThat(client.run("SELECT DISTINCT sold FROM events")).containsExactly("1");
    }
}
