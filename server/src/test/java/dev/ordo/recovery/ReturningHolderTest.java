package dev.ordo.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.log.LogReader;
import dev.ordo.log.SegmentedLog;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import dev.ordo.server.status.SiteState;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site returns behind trimmed logs, after the other sites have restarted. */
class ReturningHolderTest {
    private TestSites sites;

    /** When the donors lose their history of views, which an earlier release does not keep. */
    enum HistoryLoss {
        NEVER,
        BEFORE_TRIM,
        AFTER_TRIM
    }

    @ParameterizedTest
    @CsvSource({"true, NEVER, true", "false, NEVER, false", "false, BEFORE_TRIM, false", "false, AFTER_TRIM, true"})
    void keepsItsStoreUnlessTheCheckpointProvablyHasItsEntries(
            boolean hasLostEntries, HistoryLoss historyLoss, boolean keepsStore, @TempDir Path directory)
            throws Exception {
        sites = new TestSites(directory, 3, Map.of());
        try (TestSites _ = sites) {
            sites.startAll();
            sites.execute(2, "CREATE TABLE notes (body text)");
            sites.execute(1, "INSERT INTO notes VALUES ('')");
            stopSites(1, 2, 3);
            long lastSeqno = appendStableEntries(hasLostEntries ? 30 : 0);
            startOtherSites();
            if (historyLoss == HistoryLoss.BEFORE_TRIM) {
                restartOtherSites(true);
            }
            for (int index = 0;
                    LogReader.readFirstSeqno(getDirectories(2).getLog()) <= lastSeqno + 1
                            || LogReader.readFirstSeqno(getDirectories(3).getLog()) <= lastSeqno + 1;
                    index++) {
                insertNotes(index);
                restartOtherSites(false);
            }
            if (historyLoss == HistoryLoss.AFTER_TRIM) {
                restartOtherSites(true);
            }

            sites.startAll();

            assertThat(Files.exists(getDirectories(1).getDiscarded())).isEqualTo(keepsStore);
        }
    }

    /** Gives site 1 entries from site 2 that it knows to be stable and that no other site has. Returns its last seqno. */
    private long appendStableEntries(int count) throws IOException {
        try (SegmentedLog log = SegmentedLog.open(getDirectories(1).getLog(), 1 << 20)) {
            List<Entry> entries = new ArrayList<>();
            log.recoverRecords(0, record -> entries.add(Entry.decode(record)));
            Payload last = entries.stream()
                    .filter(entry -> entry.body() instanceof Payload payload && payload.originSiteId() == 2)
                    .map(entry -> (Payload) entry.body())
                    .toList()
                    .getLast();
            byte[] data = MessageCodec.encodeBatch(
                    1, MessageCodec.encodeMessage(new Message.Lease(1, 3, 0, 0, false, false, 0)));
            for (int index = 1; index <= count; index++) {
                long seqno = log.getNextSeqno();
                Payload payload = new Payload(2, last.incarnation(), last.counter() + index, false, data);
                log.append(seqno, new Entry(seqno, entries.getLast().view(), seqno - 1, payload).encode());
            }
            log.sync();
            return log.getNextSeqno() - 1;
        }
    }

    private void insertNotes(int seed) {
        byte[] body = new byte[200_000];
        Random random = new Random(seed);
        for (int index = 0; index < 60; index++) {
            random.nextBytes(body);
            String sql =
                    "INSERT INTO notes VALUES ('%s')".formatted(HexFormat.of().formatHex(body));
            await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> sites.execute(2, sql));
        }
    }

    private void restartOtherSites(boolean deletesHistory) throws IOException {
        stopSites(2, 3);
        if (deletesHistory) {
            Files.delete(getDirectories(2).getStore().resolve("VIEWS"));
            Files.delete(getDirectories(3).getStore().resolve("VIEWS"));
        }
        startOtherSites();
    }

    private void startOtherSites() throws IOException {
        sites.startSite(2);
        sites.startSite(3);
        sites.waitForState(2, SiteState.ACTIVE);
        sites.waitForState(3, SiteState.ACTIVE);
    }

    private void stopSites(int... siteIds) throws IOException {
        for (int siteId : siteIds) {
            sites.stopSite(siteId);
        }
    }

    private StoreDirectories getDirectories(int siteId) {
        return new StoreDirectories(sites.getConfiguration(siteId).getDataDirectory());
    }
}
