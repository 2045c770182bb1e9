package dev.ordo.storage.lsm;

import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.ReadBuffers;
import dev.ordo.storage.table.RowFragments;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The memtables and table files at one time, and the count of the threads that are reading them. */
final class TreeVersion {
    private static final int STRIPE_COUNT = 64;
    /** One cache line. */
    private static final int STRIPE_LENGTH = 16;

    /** Newest first: a key's entry in one run overrides those in all later runs. */
    final SortedRun[] runs;

    final RangeTombstones tombstones;
    /** Free what the next version no longer has. They run once no reader of this or an older version is left. */
    final List<Runnable> releaseActions = new ArrayList<>();

    private final AtomicIntegerArray readerCounts = new AtomicIntegerArray(STRIPE_COUNT * STRIPE_LENGTH);

    TreeVersion(List<SortedRun> runs, RangeTombstones tombstones) {
        this.runs = runs.toArray(SortedRun[]::new);
        this.tombstones = tombstones;
    }

    @Nullable
    VersionedValue get(SortedRun.Lookup lookup) {
        SortedRun.Entry entry = findLiveEntry(lookup);
        if (entry == null) {
            return null;
        }
        return entry.fragments().isEmpty()
                ? entry.row()
                : RowFragments.assembleRow(entry.fragments()).row();
    }

    /** Returns the key's newest entry, unless a range tombstone hides it. */
    SortedRun.@Nullable Entry findLiveEntry(SortedRun.Lookup lookup) {
        SortedRun.Entry entry = findEntry(lookup);
        return entry == null || tombstones.hidesEntry(lookup.key(), entry.sequenceNumber(), lookup.visibility())
                ? null
                : entry;
    }

    /** Returns the key's newest entry. If that is a patch, it has the fragments of all runs that the patch builds on. */
    SortedRun.@Nullable Entry findEntry(SortedRun.Lookup lookup) {
        int sum = 0;
        for (SortedRun run : runs) {
            sum += run.prefetchFilter(lookup);
        }
        ReadBuffers.getCurrent().consumePrefetched(sum);
        SortedRun.Entry newest = null;
        for (SortedRun run : runs) {
            SortedRun.Entry entry = run.findEntry(lookup);
            if (entry != null) {
                newest = newest == null
                        ? entry
                        : new SortedRun.Entry(
                                newest.sequenceNumber(),
                                entry.row(),
                                Stream.concat(entry.fragments().stream(), newest.fragments().stream())
                                        .toList());
                if (entry.fragments().isEmpty()
                        || !RowFragments.isPatch(entry.fragments().getFirst(), 0)) {
                    break;
                }
            }
        }
        return newest;
    }

    void addReader() {
        readerCounts.incrementAndGet(getStripeIndex());
    }

    /** Called by the thread that called {@link #addReader()}. */
    void removeReader() {
        readerCounts.decrementAndGet(getStripeIndex());
    }

    boolean hasReaders() {
        return IntStream.range(0, STRIPE_COUNT).anyMatch(stripe -> readerCounts.get(stripe * STRIPE_LENGTH) != 0);
    }

    private static int getStripeIndex() {
        return ((int) Thread.currentThread().threadId() & (STRIPE_COUNT - 1)) * STRIPE_LENGTH;
    }
}
