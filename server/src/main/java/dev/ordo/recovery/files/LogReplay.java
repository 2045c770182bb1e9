package dev.ordo.recovery.files;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.log.LogReader;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Applies a stopped site's log to its store or a copy of it, which after a crash lacks the entries since its last flush. */
public final class LogReplay {
    private static final long CACHE_BYTES = 256 << 20;

    private final Path logDirectory;
    private final SkippedEntries skippedEntries;

    private long lastSeqno;

    private LogReplay(Path dataDirectory, Path logDirectory) {
        this.logDirectory = logDirectory;
        this.skippedEntries = new SkippedEntries(dataDirectory);
    }

    /**
     * Applies the log in logDirectory to the store in storeDirectory, through its last commit, which some site may have
     * acknowledged. Throws if it is damaged, does not continue that store, or gives another result than at the sites.
     */
    public static void applyLog(Path dataDirectory, Path logDirectory, Path storeDirectory) throws IOException {
        new LogReplay(dataDirectory, logDirectory)
                .applyTo(storeDirectory, entry -> hasCommit(entry) ? entry.seqno() : entry.stableSeqno());
    }

    /** As {@link #applyLog}, but through lastSeqno. */
    public static void applyPrefix(Path dataDirectory, Path logDirectory, Path storeDirectory, long lastSeqno)
            throws IOException {
        new LogReplay(dataDirectory, logDirectory).applyTo(storeDirectory, _ -> lastSeqno);
    }

    public static boolean hasCommit(Entry entry) {
        return new DecodedEntry(entry).getMessages().stream().anyMatch(Message.Commit.class::isInstance);
    }

    /** Applies the entries up to the highest seqno that seqnoSelector returns for any of them. */
    private void applyTo(Path storeDirectory, ToLongFunction<Entry> seqnoSelector) throws IOException {
        try (RocksStore store = RocksStore.openOffline(storeDirectory, StoreOptions.createDefault(CACHE_BYTES))) {
            try {
                long firstSeqno = store.getPublishedSeqno() + 1;
                readEntries(firstSeqno, entry -> lastSeqno = Math.max(lastSeqno, seqnoSelector.applyAsLong(entry)));
                VerifiedReplay replay = new VerifiedReplay(store);
                readEntries(firstSeqno, entry -> applyEntry(replay, entry));
                replay.checkResult();
            } catch (IOException | RuntimeException | AssertionError | VirtualMachineError e) {
                throw new IOException(
                        "cannot apply the site's log after seqno=%d: %s"
                                .formatted(store.getPublishedSeqno(), e.getMessage()),
                        e);
            }
        }
    }

    private void applyEntry(VerifiedReplay replay, Entry entry) {
        try {
            if (entry.seqno() <= lastSeqno) {
                replay.applyEntry(new DecodedEntry(entry));
                replay.storeConfirmedEntries();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private void readEntries(long firstSeqno, Consumer<Entry> consumer) throws IOException {
        LogReader.readRecords(logDirectory, firstSeqno, record -> {
            Entry entry = Entry.decode(record);
            consumer.accept(skippedEntries.containsEntry(entry) ? SkippedEntries.removeMessages(entry) : entry);
        });
    }
}
