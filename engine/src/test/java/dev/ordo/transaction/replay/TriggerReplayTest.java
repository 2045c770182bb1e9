package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerReplayTest {
    private static final String SELL = "UPDATE stock SET sold = sold + 1 WHERE id = 1";
    private static final String CREATE_AUDIT = "CREATE TRIGGER audit AFTER UPDATE ON stock FOR EACH ROW"
            + " WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION record_change('id')";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createSchema() {
        client.run("CREATE TABLE stock (id int PRIMARY KEY, sold int, copy numeric(9, 1), changed_at timestamptz)");
        client.run("CREATE TABLE audit (id bigserial PRIMARY KEY, author text, old_row jsonb, new_row jsonb)");
        client.run("INSERT INTO stock VALUES (1, 0)");
        client.run("""
                CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  INSERT INTO audit VALUES (DEFAULT, current_user || TG_OP || TG_TABLE_NAME, row_to_json(OLD), to_jsonb(NEW) - TG_ARGV[0]);
                  RETURN NULL; END $$""");
        client.run("""
                CREATE FUNCTION copy_sold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF NEW.sold > TG_ARGV[0]::int THEN RAISE 'sold out'; END IF;
                  NEW.copy := NEW.sold; NEW.changed_at := now(); RETURN NEW; END $$""");
        cluster.settle();
    }

    private void createCopyTrigger(int capacity) {
        otherClient.run("CREATE TRIGGER copy BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION copy_sold(%d)"
                .formatted(capacity));
        cluster.settle();
    }

    @Test
    void recordsEachConcurrentChangeOnceAtEverySite() {
        client.run(CREATE_AUDIT);
        cluster.settle();
        createCopyTrigger(1000);
        List<TestClient> clients = List.of(client, otherClient, cluster.connect(3));
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        for (int i = 0; i < 90; i++) {
            clients.get(i % 3).execute(SELL);
            commits.add(clients.get(i % 3).startCommit());
            cluster.runFor(Duration.ofMillis(1));
        }
        commits.forEach(cluster::await);
        cluster.settle();

        for (TestClient reader : clients) {
            assertThat(reader.run(
                            "SELECT old_row ->> 'sold', new_row ->> 'copy' FROM audit ORDER BY old_row -> 'sold'"))
                    .isEqualTo(IntStream.range(0, 90)
                            .mapToObj(i -> i + "," + (i + 1) + ".0")
                            .toList());
            assertThat(reader.run("SELECT * FROM audit")).isEqualTo(client.run("SELECT * FROM audit"));
        }
        assertThat(client.run("SELECT replays > 60 FROM ordo_hot_rows")).containsExactly("true");
    }

    @Test
    void returnsTheErrorThatATriggerRaisesInReplay() {
        createCopyTrigger(1);
        client.executeHeld(SELL);
        otherClient.run(SELL);
        assertThat(catchError(client::commit)).hasMessage("sold out");
    }

    @Test
    void firesATriggerThatIsNewerThanTheTransaction() {
        client.execute(SELL);
        createCopyTrigger(1);
        client.commit();
        assertThat(client.run("SELECT sold, copy FROM stock")).containsExactly("1,1.0");
    }

    @Test
    void omitsATriggerThatWasDroppedMeanwhile() {
        client.run(CREATE_AUDIT);
        cluster.settle();
        client.execute(SELL);
        otherClient.run("DROP TRIGGER audit ON stock");
        client.commit();
        assertThat(client.run("SELECT count(*) FROM audit")).containsExactly("0");
    }

    /** The first lacks a sequence value, the others are not replayable, and the last reads no key of stock. */
    @ParameterizedTest
    @ValueSource(
            strings = {SELL, SELL + " AND sold::text ~ '0'", "INSERT INTO stock SELECT id FROM audit WHERE author ~ 'x'"
            })
    void abortsAnOlderTransactionThatCannotFireANewTrigger(String statement) {
        client.execute("INSERT INTO audit (id) VALUES (-1)");
        client.execute(statement);
        otherClient.run("CREATE TRIGGER audit AFTER INSERT OR UPDATE ON stock EXECUTE FUNCTION record_change()");
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOOP END LOOP", SELL})
    void abortsATriggerThatDoesNotEndInReplay(String statement) {
        client.run(
                "CREATE FUNCTION spin() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.sold > 1 THEN %s; END IF; RETURN NULL; END $$"
                        .formatted(statement));
        client.run("CREATE TRIGGER spin AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION spin()");
        cluster.settle();
        client.execute(SELL);
        otherClient.run(SELL);
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PERFORM pg_trigger_depth()", "IF false THEN DROP TRIGGER t ON stock; END IF"})
    void replaysTriggerSyntaxOnlyOnceAllSitesKnowIt(String statement) {
        String block = "DO $$ BEGIN %s; %s; END $$".formatted(SELL, statement);
        client.execute(block);
        otherClient.run(SELL);
        client.commit();

        VirtualCluster mixedCluster = new VirtualCluster(1, 2);
        TestClient mixedClient = mixedCluster.connect(1);
        mixedClient.run("CREATE TABLE stock AS SELECT 1 AS id, 0 AS sold");
        mixedClient.execute(block);
        mixedCluster.connect(1).run(SELL);
        assertThat(catchError(mixedClient::commit).code()).isEqualTo("40001");
    }

    @Test
    void keepsAForeignKeyWhenATriggerSkipsItsAction() {
        client.run("CREATE TABLE sales (stock_id int REFERENCES stock ON DELETE CASCADE)");
        client.run("INSERT INTO sales VALUES (1)");
        client.run("CREATE TRIGGER keep BEFORE DELETE ON sales FOR EACH ROW EXECUTE FUNCTION record_change()");
        assertThat(catchError(() -> client.run("DELETE FROM stock")).code()).isEqualTo("23503");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TRIGGER t INSTEAD OF INSERT ON stock FOR EACH ROW EXECUTE FUNCTION copy_sold()",
                "CREATE TRIGGER t AFTER INSERT ON stock REFERENCING NEW TABLE AS added EXECUTE FUNCTION copy_sold()",
                "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON stock FOR EACH ROW EXECUTE FUNCTION copy_sold()",
                "ALTER TABLE stock ENABLE REPLICA TRIGGER t",
                "CREATE TRIGGER t BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
                "CREATE TRIGGER t AFTER UPDATE ON stock FOR EACH ROW WHEN (NEW.tableoid > 0) EXECUTE FUNCTION copy_sold()",
                "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE a text[] := TG_ARGV; BEGIN END'",
                "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM array_upper(TG_ARGV, 1); END'"
            })
    void refusesUnsupportedForms(String statement) {
        assertThat(catchError(() -> client.run(statement)).code()).isEqualTo("0A000");
    }
}
