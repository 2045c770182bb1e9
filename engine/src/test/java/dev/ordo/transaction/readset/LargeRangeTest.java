package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that read more rows than certification scans. */
class LargeRangeTest {
    private static final String REPORT = "INSERT INTO reports SELECT sum(price) FROM carts WHERE id <= 24000";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient seller = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.run("CREATE TABLE carts (id int PRIMARY KEY, price int, is_expired boolean DEFAULT false)");
        client.run("CREATE TABLE reports (total bigint)");
        client.run("INSERT INTO carts SELECT 2 * i, 1, i <= 3 FROM generate_series(1, 12010) i");
        cluster.settle();
        seller.run("SELECT 1");
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(300).toNanos();
    }

    /** Commits the client's transaction, with the seller's statements ordered before its validation or after it. */
    private CompletableFuture<Long> commitAfter(boolean isInFlight, String... statements) {
        CompletableFuture<Long> commit = isInFlight ? client.startCommit() : null;
        Arrays.stream(statements).forEach(seller::execute);
        seller.commit();
        cluster.settle();
        return isInFlight ? commit : client.startCommit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void conflictsExactlyWithChangesInsideTheRange(boolean isInFlight) {
        for (String change : List.of(
                "DELETE FROM carts WHERE id = 100",
                "INSERT INTO carts VALUES (101, 5)",
                "UPDATE carts SET price = 3 WHERE id = 24000")) {
            client.executeHeld(REPORT);
            CompletableFuture<Long> commit = commitAfter(isInFlight, change);
            assertThat(catchError(() -> cluster.await(commit)).code())
                    .as(change)
                    .isEqualTo("40001");
        }
        client.executeHeld(REPORT);
        cluster.await(
                commitAfter(isInFlight, "DELETE FROM carts WHERE id = 24002", "INSERT INTO carts VALUES (24001, 9)"));

        assertThat(client.run("SELECT total FROM reports")).containsExactly("12006");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysACleanupOnTheMatchedAndTheChangedRows(boolean isInFlight) {
        client.execute("INSERT INTO carts VALUES (51, 1, true)");
        QueryResult result = client.executeHeld("DELETE FROM carts WHERE is_expired RETURNING id");
        cluster.await(commitAfter(
                isInFlight,
                "UPDATE carts SET is_expired = NOT is_expired WHERE id IN (2, 20000)",
                "DELETE FROM carts WHERE id IN (4, 40)",
                "INSERT INTO carts VALUES (7, 1, true), (9, 1, false)"));

        assertThat(TestClient.readRows(result.getReplayedResult())).containsExactly("6", "7", "51", "20000");
        assertThat(client.run("SELECT count(*), bool_or(is_expired) FROM carts"))
                .containsExactly("12007,false");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE carts SET is_expired = false", "DELETE FROM carts"})
    void omitsNoRowThatOnlyTheFirstExecutionWrote(String modification) {
        client.executeHeld(modification + " WHERE id = 2 AND NOT EXISTS (SELECT FROM reports)");
        QueryResult result = client.executeHeld("DELETE FROM carts WHERE is_expired RETURNING id");
        cluster.await(commitAfter(true, "INSERT INTO reports VALUES (1)"));

        assertThat(TestClient.readRows(result.getReplayedResult())).containsExactly("2", "4", "6");
    }

    @Test
    void omitsNoRowIfTheConditionReadsAnotherTable() {
        client.run(
                "CREATE FUNCTION count_reports() RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT count(*) FROM reports'");
        for (String operand : List.of("(SELECT count(*) FROM reports)", "count_reports()")) {
            client.executeHeld("DELETE FROM carts WHERE is_expired OR (id = 500 AND price <= " + operand + ")");
            CompletableFuture<Long> commit = commitAfter(true, "INSERT INTO reports VALUES (1)");
            assertThat(catchError(() -> cluster.await(commit)).code()).isEqualTo("40001");
            client.run("DELETE FROM reports");
        }
    }

    @Test
    void aRestartedSiteKnowsTheChangesBeforeItsStart() {
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(600).toNanos();
        client.executeHeld(REPORT);
        CompletableFuture<Long> commit = commitAfter(true, "DELETE FROM carts WHERE id = 100");
        assertThat(commit).isNotDone();
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        assertThat(catchError(() -> cluster.await(commit)).code()).isEqualTo("40001");
        client.executeHeld(REPORT);
        CompletableFuture<Long> second = commitAfter(true, "DELETE FROM carts WHERE id = 102");
        assertThat(catchError(() -> cluster.await(second)).code()).isEqualTo("40001");
        client.run(REPORT);
        cluster.settle();

        assertThat(cluster.connect(3).run("SELECT total FROM reports")).containsExactly("11998");
    }

    @Test
    void expiresThousandsOfRowsBesideUpdatesOfOthers() {
        client.run("UPDATE carts SET is_expired = true WHERE id <= 8000");
        QueryResult result = client.executeHeld("UPDATE carts SET price = 0 WHERE is_expired");
        cluster.await(commitAfter(true, "UPDATE carts SET price = 2 WHERE id = 20000"));

        assertThat(result.getReplayedResult().getRowCount()).isEqualTo(4000);
        assertThat(client.run("SELECT sum(price) FROM carts")).containsExactly("8011");
    }

    @Test
    void deletesTheChangeLogWhenTheWatchExpires() {
        client.run(REPORT);
        seller.run("DELETE FROM carts WHERE id = 100");
        assertThat(countWatchRows()).isEqualTo(2);

        cluster.getSites().forEach(site -> site.wallClockOffsetMicros += TimeUnit.MINUTES.toMicros(2));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(countWatchRows()).isZero();
    }

    private long countWatchRows() {
        VirtualCluster.VirtualSite site = cluster.getSite(2);
        return site.dumpRows(site.store.getPublishedSeqno()).stream()
                .filter(row -> row.matches("005[78].*"))
                .count();
    }

    @Test
    void omitsNoRowIfAnEarlierIterationHasReadTheConditionsOperand() {
        client.executeHeld("""
                DO $$ DECLARE first_id int; max_price int; BEGIN
                  FOR i IN 1..2 LOOP
                    DELETE FROM carts WHERE id > first_id AND id + price < max_price;
                    SELECT 0, price + 3 INTO first_id, max_price FROM carts WHERE id = 24000;
                  END LOOP;
                END $$""");
        CompletableFuture<Long> commit = commitAfter(true, "UPDATE carts SET price = 10 WHERE id = 24000");

        assertThat(catchError(() -> cluster.await(commit)).code()).isEqualTo("40001");
    }
}
