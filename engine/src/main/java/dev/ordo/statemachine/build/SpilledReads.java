package dev.ordo.statemachine.build;

import dev.ordo.bulk.BuildEntry;
import dev.ordo.bulk.BuildWorkers;
import dev.ordo.bulk.EntrySorter;
import dev.ordo.bulk.KeyRange;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Keys;
import dev.ordo.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The point reads of a transaction in any number, which it sorts on disk. Used by one thread. */
public final class SpilledReads implements AutoCloseable {
    private static final List<Read.Kind> KINDS = List.of(Read.Kind.VALUE, Read.Kind.PRESENT, Read.Kind.ABSENT);

    private final BulkLoad directoryOwner;
    private final EntrySorter sorter;
    private final EntrySorter.Input input;
    private final Map<Integer, KeyRange> spansByStorageId = new TreeMap<>();

    public SpilledReads(Store store) {
        this.directoryOwner = store.createBulkLoad();
        this.sorter = new EntrySorter(directoryOwner, BuildWorkers.BUFFER_BYTES);
        this.input = sorter.new Input();
    }

    public void addRead(Read read) {
        byte[] key = read.key();
        input.addEntry(new BuildEntry(key, new byte[0], KINDS.indexOf(read.kind())));
        spansByStorageId.merge(
                TableWatches.getStorageId(key),
                new KeyRange(key, Arrays.copyOf(key, key.length + 1)),
                (span, added) -> span.hasKey(key)
                        ? span
                        : Keys.isBelow(key, span.start())
                                ? new KeyRange(key, span.end())
                                : new KeyRange(span.start(), added.end()));
    }

    /** Returns the range that the reads span in each table or index. */
    public Map<Integer, KeyRange> getSpansByStorageId() {
        return spansByStorageId;
    }

    /** Passes the strictest read of each key to output, in key order. */
    public void visitReads(Consumer<Read> output) {
        input.flushRun();
        List<Read> pending = new ArrayList<>(1);
        sorter.mergeRange(KeyRange.ALL, entry -> {
            Read read = Read.ofKey(KINDS.get((int) entry.seqno()), entry.key());
            if (pending.isEmpty()) {
                pending.add(read);
            } else if (!Arrays.equals(pending.getFirst().key(), read.key())) {
                output.accept(pending.set(0, read));
            } else if (read.kind() == Read.Kind.VALUE) {
                pending.set(0, read);
            }
        });
        pending.forEach(output);
    }

    @Override
    public void close() {
        sorter.close();
        directoryOwner.close();
    }
}
