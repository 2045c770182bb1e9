package dev.ordo.recovery.files;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.engine.Engine;
import dev.ordo.log.LogReader;
import dev.ordo.recovery.api.AdminFunction;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Applies a stopped site's log to its store or a copy of it, which after a crash lacks the entries since its last flush. */
public final class LogReplay {
    private static final long CACHE_BYTES = 256 << 20;

    private final Path logDirectory;
    private final SkippedEntries skippedEntries;

    /** The last entry that is known to be stable, or that has a commit which some site may have acknowledged. */
    private long lastSeqno;

    private LogReplay(Path dataDirectory, Path logDirectory) {
        this.logDirectory = logDirectory;
        this.skippedEntries = new SkippedEntries(dataDirectory);
    }

    /** Applies the log in logDirectory to the store in storeDirectory. Throws if it is damaged or does not continue that store. */
    public static void applyLog(Path dataDirectory, Path logDirectory, Path storeDirectory) throws IOException {
        try (RocksStore store = RocksStore.openOffline(storeDirectory, StoreOptions.createDefault(CACHE_BYTES))) {
            try {
                new LogReplay(dataDirectory, logDirectory).applyEntries(store);
            } catch (IOException | RuntimeException | AssertionError e) {
                throw new IOException(
                        "cannot apply the site's log after seqno=%d: %s"
                                .formatted(store.getPublishedSeqno(), e.getMessage()),
                        e);
            }
        }
    }

    private void applyEntries(RocksStore store) throws IOException {
        long firstSeqno = store.getPublishedSeqno() + 1;
        readEntries(firstSeqno, entry -> {
            boolean hasCommit =
                    new DecodedEntry(entry).getMessages().stream().anyMatch(Message.Commit.class::isInstance);
            lastSeqno = Math.max(lastSeqno, hasCommit ? entry.seqno() : entry.stableSeqno());
        });
        StateMachine machine = Engine.createOfflineStateMachine(store, AdminFunction.defineRefusingFunctions());
        readEntries(firstSeqno, entry -> {
            if (entry.seqno() <= lastSeqno) {
                machine.apply(new DecodedEntry(entry));
                machine.publish();
                store.advanceDurableLogSeqno(entry.seqno());
            }
        });
    }

    private void readEntries(long firstSeqno, Consumer<Entry> consumer) throws IOException {
        LogReader.readRecords(logDirectory, firstSeqno, record -> {
            Entry entry = Entry.decode(record);
            consumer.accept(skippedEntries.containsEntry(entry) ? SkippedEntries.removeMessages(entry) : entry);
        });
    }
}
