package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster version 3 skips {@code set_config} with a null argument, so its replays commit. */
class SetConfigReplayTest {
    /** Returns a client whose commit is replayed, and only then calls set_config with arguments. */
    private static TestClient prepareConflict(int clusterVersion, String arguments) {
        VirtualCluster cluster = new VirtualCluster(1, clusterVersion);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE stock (id int PRIMARY KEY, sold int, editor text)");
        client.run("INSERT INTO stock VALUES (1, 0)");
        client.run("""
        CREATE FUNCTION record_editor() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN IF NEW.sold > 1 THEN PERFORM set_config(%s); END IF; RETURN NEW; END $$""".formatted(arguments));
        client.run("CREATE TRIGGER editor BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION record_editor()");
        client.execute("UPDATE stock SET sold = sold + 1");
        cluster.connect(1).run("UPDATE stock SET sold = sold + 1");
        return client;
    }

    @ParameterizedTest
    @ValueSource(strings = {"'app.editor', NEW.editor, true", "NEW.editor, 'x', true", "'app.editor', 'x', NULL"})
    void onlyClusterVersion3ReplaysANullArgument(String arguments) {
        TestClient client = prepareConflict(3, arguments);
        client.commit();
        assertThat(client.run("SELECT sold FROM stock")).containsExactly("2");
        assertThat(TestClient.catchError(prepareConflict(4, arguments)::commit).code())
                .isEqualTo("40001");
    }
}
