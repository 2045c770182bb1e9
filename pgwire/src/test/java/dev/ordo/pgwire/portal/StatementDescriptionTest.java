package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Results have the columns that their client was told, whatever migrations and other sessions do to a shared plan. */
class StatementDescriptionTest extends ServerFixture {
    private static final String MOVE_PRICE = "ALTER TABLE fares ADD new_price int; UPDATE fares SET new_price = price;"
            + " ALTER TABLE fares DROP price; ALTER TABLE fares RENAME new_price TO price";

    @BeforeEach
    void createFares() throws IOException {
        client.queryRows("CREATE TABLE fares (price int, fee int); INSERT INTO fares VALUES (100, 5)");
    }

    /** Sends the buffered messages, and runs migration once they have been handled. Their responses stay held. */
    private void migrateAfterStatements(int statementCount, String migration) throws IOException {
        long expectedCount = server.server.getStatistics().statementCount() + statementCount;
        client.send();
        await().until(() -> server.server.getStatistics().statementCount() == expectedCount);
        otherClient.queryRows(migration);
    }

    @Test
    void escrowSaleSurvivesTheSameQueryUnderAnotherSearchPath() throws IOException {
        for (String schema : List.of("north", "south")) {
            client.queryRows("CREATE SCHEMA %s; SET search_path = %s".formatted(schema, schema));
            client.queryRows(
                    "CREATE TABLE events (id int PRIMARY KEY, sold int NOT NULL); INSERT INTO events VALUES (1, 0)");
            client.queryRows("ALTER TABLE events ALTER COLUMN sold SET (escrow = unchecked)");
        }
        String preparation = "SET search_path = north; PREPARE read_sold AS SELECT sold FROM events WHERE id = $1";
        client.queryRows(preparation);
        otherClient.queryRows(preparation);

        assertThat(client.queryRows("BEGIN; EXECUTE read_sold (1)")).containsExactly("0");
        otherClient.queryRows("UPDATE events SET sold = sold + 10");
        otherClient.queryRows("SET search_path = south; EXECUTE read_sold (1)");
        client.queryRows("UPDATE events SET sold = 1 WHERE id = 1");
        otherClient.queryRows("EXECUTE read_sold (1)");
        client.queryRows("COMMIT");
        assertThat(client.queryRows("SELECT sold FROM events")).containsExactly("11");
    }

    @Test
    void preparedQueryIsRefusedAfterItsColumnsHaveMoved() throws IOException {
        client.parse("all", "SELECT * FROM fares").sync();
        otherClient.queryRows(MOVE_PRICE);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(client.bind("", "all").execute("", 0).sync()).containsExactly("E:0A000", "Z:I");
            assertThat(client.bind("", "all").sync()).containsExactly("E:0A000", "Z:I");
        }
    }

    @Test
    void searchPathOfOneSessionDoesNotChangeTheColumnsOfAnother() throws IOException {
        otherClient.queryRows("CREATE SCHEMA tenant; CREATE TABLE tenant.fares (fee int, price int)");
        otherClient.queryRows("PREPARE all_fares AS SELECT * FROM fares; SET search_path = tenant");
        otherClient.query("EXECUTE all_fares");
        assertThat(client.query("SELECT * FROM fares")).startsWith("T:price|fee", "D:100|5");
    }

    @Test
    void unnamedStatementFollowsAMigrationBetweenParseAndExecute() throws IOException {
        client.parse("", "SELECT * FROM fares")
                .parse("marker", "UNLISTEN *")
                .bind("", "marker")
                .execute("", 0);
        migrateAfterStatements(1, "ALTER TABLE fares ADD zone int DEFAULT 7");
        assertThat(client.bind("", "").add('D', 'P', "").execute("", 0).sync())
                .endsWith("T:price|fee|zone", "D:100|5|7", "C:SELECT 1", "Z:I");
    }

    @Test
    void unnamedUpdateIsDescribedAgainAfterAMigrationOvertakesItsCommit() throws IOException {
        client.parse("", "UPDATE fares SET fee = fee + 1 RETURNING *")
                .bind("", "")
                .add('D', 'P', "")
                .execute("", 0);
        migrateAfterStatements(1, MOVE_PRICE);
        assertThat(client.sync()).containsExactly("1", "2", "T:fee|price", "D:6|100", "C:UPDATE 1", "Z:I");
    }

    @Test
    void preparedUpdateIsNotReplayedWithMovedColumns() throws IOException {
        client.parse("raise", "UPDATE fares SET fee = fee + 1 RETURNING *").sync();
        client.bind("", "raise").execute("", 0);
        migrateAfterStatements(1, MOVE_PRICE);
        assertThat(client.sync()).containsExactly("2", "E:0A000", "Z:I");
        assertThat(client.queryRows("SELECT fee FROM fares")).containsExactly("5");
    }

    @Test
    void resultTypeChangeAtTheCommitLeavesTheRequestIdUnused() throws IOException {
        client.pipeline("SET LOCAL ordo.request_id = 'order-1'")
                .parse("raise", "UPDATE fares SET fee = fee + 1 RETURNING *")
                .bind("", "raise")
                .execute("", 0);
        migrateAfterStatements(2, "ALTER TABLE fares ADD zone int");
        assertThat(client.sync()).contains("E:0A000");
        assertThat(client.query("SET LOCAL ordo.request_id = 'order-1'; UPDATE fares SET fee = fee + 1"))
                .contains("C:UPDATE 1");
    }

    @Test
    void replayedResultHasTheNewEnumLabels() throws IOException {
        client.queryRows("CREATE TYPE state AS ENUM ('open'); ALTER TABLE seats ADD state state");
        client.parse("sell", "UPDATE seats SET sold = sold + 1 RETURNING state")
                .bind("", "sell")
                .execute("", 0);
        migrateAfterStatements(1, "ALTER TYPE state ADD VALUE 'late'");
        otherClient.queryRows("UPDATE seats SET state = 'late'");
        assertThat(client.sync()).containsExactly("1", "2", "D:late", "C:UPDATE 1", "Z:I");
    }

    @Test
    void queryThatHasBecomeAnUpdateChecksItsRequestIdFirst() throws IOException {
        client.queryRows("CREATE FUNCTION add_seat() RETURNS int STABLE LANGUAGE sql AS 'SELECT 0'");
        client.parse("add", "SELECT add_seat()").sync();
        client.queryRows(
                "CREATE OR REPLACE FUNCTION add_seat() RETURNS int LANGUAGE sql AS 'INSERT INTO seats VALUES (2, 0) RETURNING id'");
        client.queryRows("SET ordo.request_id = 'seat-2'; INSERT INTO seats VALUES (2, 0)");
        client.pipeline("SET LOCAL ordo.request_id = 'seat-2'");
        assertThat(client.bind("", "add").execute("", 0).sync()).contains("E:OD001");
    }

    @Test
    void enumParameterUsesTheLabelsOfItsTransaction() throws IOException {
        client.queryRows("CREATE TYPE class AS ENUM ('standard', 'comfort'); CREATE TABLE tickets (class class)");
        client.queryRows(
                "BEGIN; ALTER TYPE class RENAME VALUE 'standard' TO 'basic'; ALTER TYPE class RENAME VALUE 'comfort' TO 'standard'");
        assertThat(client.pipeline("INSERT INTO tickets VALUES ($1) RETURNING class", "standard")
                        .sync())
                .contains("D:standard");

        client.queryRows("ALTER TYPE class ADD VALUE 'first'");
        client.parse("add", "INSERT INTO tickets VALUES ($1)").sync();
        client.queryRows("ROLLBACK");
        assertThat(client.bind("", "add", "first").execute("", 0).sync()).containsExactly("E:22P02", "Z:I");
    }

    @Test
    void parameterCanHaveATypeOfItsOwnTransaction() throws IOException {
        String oid = client.queryRows("BEGIN; CREATE TYPE class AS ENUM ('first'); SELECT 'class'::regtype::oid")
                .getFirst();
        client.add('P', "", "SELECT $1", (short) 1, Integer.parseInt(oid));
        assertThat(client.bind("", "", "first").execute("", 0).sync()).contains("D:first");
    }

    @Test
    void enumParameterUsesTheLabelsOfTheLocksPreviousHolder() throws IOException {
        client.queryRows("CREATE TYPE tier AS ENUM ('gold')");
        client.parse("echo", "SELECT $1::tier").sync();
        otherClient.queryRows("BEGIN; SELECT pg_advisory_xact_lock(1)");
        client.add('Q', "BEGIN; SELECT pg_advisory_xact_lock(1)").send();
        await().until(() -> !otherClient
                .queryRows("SELECT FROM pg_stat_activity WHERE wait_event = 'advisory'")
                .isEmpty());
        otherClient.queryRows(
                "ALTER TYPE tier RENAME VALUE 'gold' TO 'legacy'; ALTER TYPE tier ADD VALUE 'gold'; COMMIT");
        client.readUntilReady();
        assertThat(client.bind("", "echo", "gold").execute("", 0).sync()).contains("D:gold");
    }

    @Test
    void argumentOfExecuteHasThePreparedEnumTypeUnderAnySearchPath() throws IOException {
        client.queryRows(
                "CREATE TYPE class AS ENUM ('first', 'second'); CREATE SCHEMA tenant; CREATE TYPE tenant.class AS ENUM ('second', 'first')");
        client.queryRows("PREPARE echo (class) AS SELECT $1; SET search_path = tenant");
        assertThat(client.queryRows("EXECUTE echo ('first')")).containsExactly("first");
    }
}
