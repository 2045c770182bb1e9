package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.Test;

/** The attempt after a grant scans the granted keys alone, of which a partition may have none. */
class PartitionedClaimTest {
    @Test
    void routineClaimsTheRowsOfOnePartition() {
        TestClient client = new VirtualCluster(1).connect(1);
        client.run("CREATE TABLE jobs (id int PRIMARY KEY) PARTITION BY RANGE (id)");
        client.run("CREATE TABLE first_jobs PARTITION OF jobs FOR VALUES FROM (0) TO (10)");
        client.run("CREATE TABLE other_jobs PARTITION OF jobs DEFAULT");
        client.run("CREATE TABLE claims (id int)");
        client.run("INSERT INTO jobs SELECT generate_series(1, 20)");
        client.execute("""
                DO $$ DECLARE job record; BEGIN
                  FOR job IN SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED LOOP
                    INSERT INTO claims VALUES (job.id);
                  END LOOP;
                END $$""");
        client.commit();
        assertThat(client.run("TABLE claims ORDER BY id")).containsExactly("1", "2", "3");
    }
}
