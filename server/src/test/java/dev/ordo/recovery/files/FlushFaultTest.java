package dev.ordo.recovery.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.persistent.RocksStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After any failed file operation of a flush, the store resumes or opens again, with the exact state at a seqno. */
class FlushFaultTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final StoreOptions OPTIONS =
            new StoreOptions(1 << 20, 0, 0, 8 << 20, 1 << 20, 1 << 30, Duration.ofMillis(1), Duration.ofMillis(1));

    @ParameterizedTest
    @ValueSource(ints = {FileFaults.EIO, FileFaults.ENOSPC})
    void survivesEachFailedOperation(int errorNumber, @TempDir Path directory) throws Exception {
        assertThat(FileFaults.failEachOperation(Flush.class, errorNumber, directory))
                .filteredOn(operation -> operation.startsWith("fsync /MANIFEST"))
                .hasSizeGreaterThanOrEqualTo(2);
    }

    public static final class Flush implements FileFaults.Scenario {
        @Override
        public void run(Path directory, FileFaults faults) throws Exception {
            RocksStore store = RocksStore.open(directory, OPTIONS);
            writeEntry(store, 1);
            assertThat(awaitFlush(store, 1)).isEmpty();
            writeEntry(store, 2);
            faults.runWithFault(directory, () -> awaitFlush(store, 2));
            long flushedSeqno = store.getFlushedSeqno();
            assertThat(CompletableFuture.runAsync(store::close)).succeedsWithin(TIMEOUT);

            try (RocksStore reopened = RocksStore.open(directory, OPTIONS)) {
                int seqno = (int) reopened.getPublishedSeqno();
                assertThat(seqno).isBetween((int) flushedSeqno, 2);
                assertThat(listKeys(reopened)).containsExactly(2 * seqno, 2 * seqno + 1);
                writeEntry(reopened, seqno + 1);
                assertThat(awaitFlush(reopened, seqno + 1)).isEmpty();
                assertThat(listKeys(reopened)).containsExactly(2 * seqno + 2, 2 * seqno + 3);
            }
        }
    }

    /** Replaces all rows by a loaded and a written one, so that the flush ingests three files. */
    private static void writeEntry(RocksStore store, int seqno) {
        store.enableDirectFlush();
        StoreWriter writer = store.getWriter();
        try (BulkLoad load = store.createBulkLoad()) {
            try (BulkLoad.RunWriter run = load.openRun(0)) {
                run.append(createKey(2 * seqno), new byte[1], BulkLoad.ENTRY_SEQNO);
                run.finish();
            }
            writer.beginEntry(seqno);
            writer.deleteRange(createKey(0), createKey(100));
            writer.ingest(load);
            writer.put(createKey(2 * seqno + 1), new byte[1]);
            writer.publish();
        }
    }

    /** Returns nothing once seqno is flushed, or the failure of the store. */
    private static Optional<StorageException> awaitFlush(RocksStore store, long seqno) {
        store.advanceDurableLogSeqno(seqno);
        return await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .until(
                        () -> Optional.ofNullable(
                                catchThrowableOfType(StorageException.class, store.getWriter()::publish)),
                        failure -> failure.isPresent() || store.getFlushedSeqno() == seqno);
    }

    private static List<Integer> listKeys(RocksStore store) {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            return IntStream.range(0, 10)
                    .filter(number -> snapshot.get(createKey(number), BlockingMode.BLOCKING) != null)
                    .boxed()
                    .toList();
        }
    }

    private static byte[] createKey(int number) {
        return new byte[] {0, 0, 1, 0, (byte) number};
    }
}
