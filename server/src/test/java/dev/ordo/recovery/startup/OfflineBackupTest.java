package dev.ordo.recovery.startup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.log.LogReader;
import dev.ordo.log.SegmentedLog;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.evidence.AppliedEntryFile;
import dev.ordo.recovery.evidence.VolatileWatermark;
import dev.ordo.recovery.files.LogReplay;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The offline backup of one of three voters is complete and holds only commits, or is refused. */
class OfflineBackupTest {
    @TempDir
    Path directory;

    private SiteConfiguration configuration;
    private Path volatileFile;
    private final List<Entry> entries = new ArrayList<>();
    private int commitIndex;

    /** Leaves site 3 with its founding state, and reads the entries through one commit. */
    @BeforeEach
    void recordCommit() throws Exception {
        Backup foundingState;
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            configuration = sites.getConfiguration(3);
            foundingState = OfflineSite.createBackup(configuration, directory.resolve("founding"));
            sites.startAll();
            sites.execute(3, "CREATE TABLE sales (id int)");
        }
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        StoreDirectories.deleteRecursively(directories.getStore());
        foundingState.copyStore(directories.getStore(), false);
        LogReader.readRecords(directories.getLog(), 2, record -> entries.add(Entry.decode(record)));
        commitIndex = entries.indexOf(
                entries.stream().filter(LogReplay::hasCommit).toList().getLast());
        volatileFile = AppliedEntryFile.resolveVolatileFile(VolatileWatermark.resolveFile(configuration));
    }

    @AfterEach
    void deleteVolatileFile() throws IOException {
        Files.deleteIfExists(volatileFile);
    }

    @Test
    void hasCommitThatTheCrashedSiteHasAppliedAndLogged() throws IOException {
        crashSite(commitIndex, commitIndex);

        assertThat(createBackup(false)).isEqualTo(getSeqno(commitIndex));
    }

    @Test
    void isRefusedIfTheLogLacksAnAcknowledgedCommit() throws IOException {
        crashSite(commitIndex - 1, commitIndex);

        assertThatThrownBy(() -> createBackup(false)).hasMessageContainingAll("its log lacks that entry", "--stale");
        assertThat(createBackup(true)).isEqualTo(getSeqno(commitIndex - 1));
    }

    @Test
    void isRefusedAfterAPowerLoss() throws IOException {
        crashSite(commitIndex - 1, commitIndex);
        Files.delete(volatileFile);

        assertThatThrownBy(() -> createBackup(false)).hasMessageContainingAll("has no record", "--stale");
        assertThat(createBackup(true))
                .isGreaterThanOrEqualTo(entries.get(commitIndex - 1).stableSeqno());
    }

    @Test
    void isRefusedIfTheCrashedSiteDoesNotKnowAnOutcome() throws IOException {
        crashSite(commitIndex, commitIndex - 1);

        assertThatThrownBy(() -> createBackup(false)).hasMessageContainingAll("knew the outcome", "--stale");
        assertThat(createBackup(true)).isEqualTo(getSeqno(commitIndex - 1));
    }

    @Test
    void omitsTransactionThatWasUndecidedAtACleanStop() throws IOException {
        crashSite(commitIndex, commitIndex - 1).sealFile();

        assertThat(createBackup(false)).isEqualTo(getSeqno(commitIndex - 1));
    }

    @Test
    void isRefusedIfAKeptStoreHasAnUndecidedTransaction() throws IOException {
        crashSite(commitIndex, commitIndex - 1).sealFile();
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        new QuarantinedLog(directories).saveEntries();
        directories.quarantineStore("test");
        StoreDirectories.deleteRecursively(directories.getLog());
        OfflineSite.keepStore(configuration);

        assertThatThrownBy(() -> createBackup(false)).hasMessageContaining("--stale");
    }

    private AppliedEntryFile crashSite(int lastLoggedIndex, int lastAppliedIndex) throws IOException {
        Path data = configuration.getDataDirectory();
        try (SegmentedLog log = SegmentedLog.open(data.resolve("log"), 1 << 20)) {
            log.reset(2, new byte[0]);
            for (Entry entry : entries.subList(0, lastLoggedIndex + 1)) {
                log.append(entry.seqno(), entry.encode());
            }
            log.sync();
        }
        MoreFiles.deleteDirectoryContents(data.resolve("watermark"));
        AppliedEntryFile appliedEntry = new AppliedEntryFile(data);
        Files.delete(appliedEntry.file);
        appliedEntry.startRun(volatileFile, List.of());
        appliedEntry.recordApplied(entries.get(lastAppliedIndex));
        return appliedEntry;
    }

    private long getSeqno(int index) {
        return entries.get(index).seqno();
    }

    private long createBackup(boolean isStale) throws IOException {
        return OfflineSite.createBackup(configuration, directory.resolve("backup"), isStale)
                .getSummary()
                .seqno();
    }
}
