package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.testkit.RandomStatements;
import dev.ordo.testkit.StreamCopy;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random transactions, migrations and online schema changes at four sites. The committed ones then run one at
 * a time on a second cluster, which must give the same results and store the same rows and index entries.
 */
class SerialEquivalenceTest {
    private static final int SITE_COUNT = 4;
    private static final int ACTION_COUNT = 1500;
    private static final Pattern CHANGE_OID = Pattern.compile("(?<=^SCHEMA CHANGE (STEP|FINISH|CANCEL) )\\d+");

    /** A statement with its first result, or with the SQLSTATE of its error. */
    private record Executed(String text, QueryResult result, String errorCode, boolean isRolledBack) {
        String describeOutcome() {
            if (result == null) {
                return errorCode;
            }
            QueryResult received = Objects.requireNonNullElse(result.getReplayedResult(), result);
            return TestClient.readRows(received) + " "
                    + received.getCommandTag().replaceFirst("PENDING \\d+", "PENDING");
        }
    }

    /** A transaction without writes follows the one that has committed at its seqno. */
    private record Committed(long seqno, boolean isReadOnly, List<Executed> statements) {}

    private final VirtualCluster cluster = new VirtualCluster(SITE_COUNT);
    private final VirtualCluster serialCluster = new VirtualCluster(1);
    private final TestClient serialClient = serialCluster.connect(1);
    private final List<Committed> history = new ArrayList<>();

    /** The oids of the online changes in the serial cluster, by those in the other. Ids depend on the allocating site. */
    private final Map<String, String> serialChangeOids = new HashMap<>();

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("serial.firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("serial.seedCount", 5));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSerialExecution(int seed) {
        RandomStatements.SCHEMA.forEach(cluster.connect(1)::run);
        RandomStatements.SCHEMA.forEach(serialClient::run);
        cluster.settle();
        runClients(seed);

        long seqno = cluster.getSite(1).store.getPublishedSeqno();
        cluster.settle();
        assertThat(cluster.getSites().stream()
                        .map(site -> site.dumpRows(seqno))
                        .distinct()
                        .count())
                .as("seed %d: the number of different states", seed)
                .isOne();

        history.sort(Comparator.comparingLong(Committed::seqno).thenComparing(Committed::isReadOnly));
        assertThat(history).filteredOn(each -> !each.isReadOnly()).hasSizeGreaterThan(50);
        history.forEach(transaction -> runSerially(transaction, seed));
        assertThat(Sets.symmetricDifference(
                        cluster.getSite(1).dumpTables(),
                        serialCluster.getSite(1).dumpTables()))
                .as("seed %d: the stored keys that differ", seed)
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void streamsEveryCommittedChange(int seed) {
        RandomStatements.SCHEMA.forEach(cluster.connect(1)::run);
        cluster.connect(1).run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.connect(1).run("ALTER TABLE parents REPLICA IDENTITY FULL");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
        StreamCopy copy = new StreamCopy(cluster.getSite(1).store.acquireSnapshot());
        runClients(seed);
        copy.advanceTo(cluster.getSite(2).store.acquireSnapshot());
        assertThat(copy.getChangeCount()).isGreaterThan(20);
    }

    private void runClients(int seed) {
        Random random = new Random(seed);
        List<RandomClient> clients = IntStream.rangeClosed(1, SITE_COUNT)
                .mapToObj(siteId -> new RandomClient(cluster.connect(siteId), random))
                .toList();
        for (int count = 0; count < ACTION_COUNT; count++) {
            clients.get(random.nextInt(SITE_COUNT)).runNextAction();
            cluster.runFor(Duration.ofMillis(random.nextInt(25)));
        }
        cluster.runFor(Duration.ofSeconds(4));
        clients.forEach(RandomClient::recordOutcome);
    }

    private void runSerially(Committed transaction, int seed) {
        List<String> texts =
                transaction.statements().stream().map(Executed::text).toList();
        for (Executed statement : transaction.statements()) {
            String text = CHANGE_OID.matcher(statement.text()).replaceFirst(oid -> serialChangeOids.get(oid.group()));
            // A step that only checks rows has no read set, so the rows that it covers depend on its snapshot.
            if (statement.text().startsWith("SCHEMA CHANGE FINISH") && statement.result() != null) {
                serialClient.execute(text.replace("FINISH", "STEP") + " ROWS 1000");
            }
            Executed expected = execute(serialClient, text, statement.isRolledBack());
            if (!statement.text().startsWith("SCHEMA CHANGE STEP")) {
                assertThat(statement.describeOutcome())
                        .as("seed %d, seqno %d: %s in %s", seed, transaction.seqno(), statement.text(), texts)
                        .isEqualTo(expected.describeOutcome());
            }
            if (text.startsWith("SCHEMA CHANGE START") && statement.result() != null) {
                serialChangeOids.put(
                        statement.result().getCommandTag().replaceAll("\\D", ""),
                        expected.result().getCommandTag().replaceAll("\\D", ""));
            }
        }
        serialClient.commit();
    }

    private static Executed execute(TestClient client, String text, boolean isRolledBack) {
        TransactionSavepoint savepoint = isRolledBack ? client.getTransaction().createSavepoint() : null;
        try {
            return new Executed(text, client.executeHeld(text), null, isRolledBack);
        } catch (SqlException e) {
            return new Executed(text, null, e.code(), isRolledBack);
        } finally {
            if (isRolledBack) {
                client.getTransaction().rollbackToSavepoint(savepoint);
            }
        }
    }

    /** The only client of its site, so that no two commits share a seqno. */
    private final class RandomClient {
        final TestClient client;
        final Random random;
        final RandomStatements generator;
        List<Executed> statements = new ArrayList<>();
        SchemaChangeDriver driver;
        CompletableFuture<Long> commit;
        boolean isMigration;
        boolean isReadOnly;

        RandomClient(TestClient client, Random random) {
            this.client = client;
            this.random = random;
            this.generator = new RandomStatements(random);
        }

        void runNextAction() {
            recordOutcome();
            if (commit != null) {
                return;
            }
            if (statements.isEmpty() && driver == null) {
                isMigration = random.nextInt(8) == 0;
                if (random.nextInt(30) == 0) {
                    driver = SchemaChangeDriver.create(Parser.parseStatement(generator.drawOnlineDdl()));
                }
            }
            if (!statements.isEmpty() && (driver != null || random.nextBoolean())) {
                isReadOnly = !client.getTransaction().hasWrites();
                commit = client.startCommit();
            } else if (driver != null) {
                String text = driver.getNextStatement()
                        .replaceFirst("START (ONLINE )?", "START ONLINE ")
                        .replaceFirst("ROWS \\d+", "ROWS " + (1 + random.nextInt(20)));
                statements.add(execute(client, text, false));
            } else {
                String text = isMigration && random.nextInt(4) > 0 ? generator.drawDdl() : generator.drawDml();
                statements.add(execute(client, text, random.nextInt(15) == 0));
                if (!client.getTransaction().hasSnapshot()) {
                    statements.clear(); // It failed to be prepared, before the transaction had a snapshot.
                } else if (random.nextInt(3) == 0) {
                    client.getTransaction().markResultsReceived();
                }
            }
        }

        void recordOutcome() {
            if (commit == null || !commit.isDone()) {
                return;
            }
            SqlException error = commit.isCompletedExceptionally() ? (SqlException) commit.exceptionNow() : null;
            if (error == null) {
                history.add(new Committed(commit.resultNow(), isReadOnly, statements));
            } else {
                assertThat(error.code()).as(error.getMessage()).isNotEqualTo("40003");
            }
            if (driver != null) {
                advanceDriver(statements.getFirst().result(), error);
            }
            commit = null;
            statements = new ArrayList<>();
        }

        private void advanceDriver(QueryResult result, SqlException commitError) {
            if (result == null) {
                driver.handleError(SqlException.unsupported("the step has failed"));
            } else if (commitError != null) {
                driver.handleError(commitError);
            } else {
                driver.handleCommit(Objects.requireNonNullElse(result.getReplayedResult(), result)
                        .getCommandTag());
            }
            driver = driver.getNextStatement() == null ? null : driver;
        }
    }
}
