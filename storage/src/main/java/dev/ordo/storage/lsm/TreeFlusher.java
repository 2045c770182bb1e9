package dev.ordo.storage.lsm;

import com.google.common.collect.Iterables;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RowWriter;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.Visibility;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Moves the rows of an {@link LsmTree}'s memtables to RocksDB, and keeps the tree's snapshots readable across that.
 * Thread-safe; only {@link #flush} waits for the disk. See journal/decisions/direct-flush.md.
 *
 * <p>A memtable becomes one table file, which RocksDB ingests. Such a file has one version of each key, so each snapshot
 * within the memtable ends a file. With many of them, the generations go through RocksDB's write buffer instead.
 */
public final class TreeFlusher {
    private static final int MAX_FILES_PER_MEMTABLE = 4;

    private final RocksDatabase database;
    private final RowWriter writer;
    private final NavigableMap<Long, Memtable.Batch> unflushedBySeqno = new ConcurrentSkipListMap<>();
    private final Set<TreeSnapshot> snapshots = ConcurrentHashMap.newKeySet();

    /** The seqno of the state in RocksDB. It exceeds the flushed one during a flush, and after a failed one. */
    private long writtenSeqno;

    private volatile long flushedSeqno;

    TreeFlusher(RocksDatabase database) {
        this.database = database;
        this.writer = database.rowWriter;
        this.writtenSeqno = database.readFlushedSeqno();
        this.flushedSeqno = writtenSeqno;
    }

    /** Returns the seqno of the state that survives a crash. */
    public long getFlushedSeqno() {
        return flushedSeqno;
    }

    void addBatch(Memtable.Batch batch) {
        unflushedBySeqno.put(batch.seqno(), batch);
    }

    /** Called before a batch after {@code seqno} is added. */
    TreeSnapshot createSnapshot(long seqno) {
        TreeSnapshot snapshot = new TreeSnapshot(seqno);
        snapshots.add(snapshot);
        return snapshot;
    }

    void releaseSnapshot(TreeSnapshot snapshot) {
        snapshots.remove(snapshot);
        snapshot.release(database.db);
    }

    boolean hasSnapshotBefore(long seqno) {
        return snapshots.stream().anyMatch(snapshot -> snapshot.seqno < seqno);
    }

    /** Returns the seqno at which {@code flush(maxSeqno)} would end. */
    public long findFlushableSeqno(long maxSeqno) {
        Long seqno = unflushedBySeqno.floorKey(maxSeqno);
        return Math.max(seqno == null ? 0 : seqno, flushedSeqno);
    }

    /** Returns the seqnos of the snapshots at which a flush through {@code seqno} would have to end a file. */
    public NavigableSet<Long> listSnapshotSeqnosBefore(long seqno) {
        NavigableSet<Long> seqnos = new TreeSet<>();
        for (TreeSnapshot snapshot : snapshots) {
            if (snapshot.seqno > flushedSeqno && snapshot.seqno < seqno) {
                seqnos.add(snapshot.seqno);
            }
        }
        return seqnos;
    }

    /** Makes the generations up to {@code maxSeqno} survive a crash. After a failure, the next call resumes the work. */
    public synchronized void flush(long maxSeqno) {
        long seqno = findFlushableSeqno(maxSeqno);
        while (flushedSeqno < seqno) {
            if (writtenSeqno == flushedSeqno) {
                writeOldestMemtable(seqno);
            }
            writer.flush(writtenSeqno);
            flushedSeqno = writtenSeqno;
            unflushedBySeqno.headMap(writtenSeqno, true).clear();
        }
    }

    private void writeOldestMemtable(long maxSeqno) {
        Memtable memtable = unflushedBySeqno.firstEntry().getValue().memtable();
        List<Memtable.Batch> batches = unflushedBySeqno.headMap(maxSeqno, true).values().stream()
                .takeWhile(batch -> batch.memtable().equals(memtable))
                .toList();
        NavigableSet<Long> fileSeqnos =
                listSnapshotSeqnosBefore(batches.getLast().seqno());
        fileSeqnos.add(batches.getLast().seqno());
        if (writer.isDirectFlushEnabled() && fileSeqnos.size() <= MAX_FILES_PER_MEMTABLE) {
            fileSeqnos.forEach(seqno -> writeFile(memtable, seqno));
            return;
        }
        for (Memtable.Batch batch : batches) {
            if (!batch.ingestions().isEmpty()) {
                writeFile(memtable, batch.seqno());
                continue;
            }
            pinSnapshots();
            writer.writeBatch(batch.rangeDeletions(), batch.iterateWrites(), batch.seqno());
            writtenSeqno = batch.seqno();
        }
    }

    private void writeFile(Memtable memtable, long seqno) {
        List<RowWriter.Load> loads = new ArrayList<>();
        List<RangeDeletion> deletions = new ArrayList<>();
        List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();
        for (Memtable.Batch batch :
                unflushedBySeqno.subMap(writtenSeqno, false, seqno, true).values()) {
            int deletionIndex = 0;
            for (Generation.Ingestion ingestion : batch.ingestions()) {
                loads.add(new RowWriter.Load(
                        batch.rangeDeletions().subList(deletionIndex, ingestion.deletionCount()),
                        TableLoad.from(ingestion).listFiles().stream()
                                .map(file -> file.path)
                                .toList()));
                deletionIndex = ingestion.deletionCount();
            }
            deletions.addAll(batch.rangeDeletions()
                    .subList(deletionIndex, batch.rangeDeletions().size()));
            tombstones.addAll(batch.createTombstones());
        }
        Iterable<RowWrite> writes = memtable.versions.iterateWrites(writtenSeqno, seqno);
        if (!tombstones.isEmpty()) {
            RangeTombstones fragments = new RangeTombstones(tombstones);
            Visibility visibility = Visibility.createAboveFiles(seqno);
            writes = Iterables.filter(
                    writes,
                    write ->
                            !fragments.hidesEntry(write.key(), Visibility.toSequenceNumber(write.seqno()), visibility));
        }
        pinSnapshots();
        writer.writeFile(loads, deletions, writes, seqno);
        writtenSeqno = seqno;
    }

    private void pinSnapshots() {
        for (TreeSnapshot snapshot : snapshots) {
            if (snapshot.seqno == writtenSeqno) {
                snapshot.pin(database.db);
            }
        }
    }
}
