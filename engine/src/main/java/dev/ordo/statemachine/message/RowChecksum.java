package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of the stored rows that a step has read, as its origin holds them. Certification compares only seqnos, so without
 * it an update would copy a row that is corrupt at its origin to all sites.
 *
 * <p>That of a step covers only rows whose change fails the certification of that step. Otherwise the verdict would depend on whether a site
 * compares them before or after the change.
 */
public final class RowChecksum {
    /** What a site finds when it computes the checksum on its own rows. */
    public enum Verdict {
        EQUAL,
        DIFFERENT,
        /** A row has been written or deleted since the snapshot, or exists at only one of the two sites. */
        OTHER_ROWS
    }

    /** The keys below it are those of the state machine and of the catalog. */
    private static final int FIRST_TABLE_PREFIX = 2;

    private static final int COVERS_REPLACED_ROWS = 1;

    /** Whether it also covers the rows that a chunk overwrites or deletes, because they were read in a scan that is too large to repeat. */
    private final boolean coversReplacedRows;

    private final int rowCount;
    private final int value;

    /** The seqno of a state of this site that has the same checksum, or 0. It only saves the apply thread the computation. */
    private volatile long verifiedSeqno;

    private RowChecksum(boolean coversReplacedRows, int rowCount, int value) {
        this.coversReplacedRows = coversReplacedRows;
        this.rowCount = rowCount;
        this.value = value;
    }

    /**
     * Returns the checksum of step on state, or null if it covers no row, or one that is newer than snapshotSeqno.
     *
     * @param steps those of its commit, or none for a chunk. Of a watched range, it covers the rows that they overwrite or delete
     */
    public static @Nullable RowChecksum compute(
            Step step,
            List<Step> steps,
            boolean coversReplacedRows,
            StoreReader state,
            long snapshotSeqno,
            BlockingMode mode) {
        Accumulator rows = new Accumulator(state, mode);
        StepTrace trace = step.trace();
        SortedSet<byte[]> writtenKeys = null;
        for (int index = 0; index < step.reads().size(); index++) {
            Read read = step.reads().get(index);
            if (isCovered(read) && (trace == null || !trace.mayChange(step, index))) {
                if (read.end() == null) {
                    rows.addRow(read.key());
                } else {
                    rows.addRange(read);
                }
            } else if (read.kind() == Read.Kind.WATCHED_RANGE) {
                writtenKeys = writtenKeys != null ? writtenKeys : collectWrittenKeys(steps);
                writtenKeys.subSet(read.key(), read.end()).forEach(rows::addRow);
            }
        }
        for (Write write : coversReplacedRows ? step.writes() : List.<Write>of()) {
            if (write.end() == null && isTableKey(write.key())) {
                rows.addRow(write.key());
            }
        }
        return rows.count == 0 || rows.maxSeqno > snapshotSeqno
                ? null
                : new RowChecksum(coversReplacedRows, rows.count, (int) rows.checksum.getValue());
    }

    private static SortedSet<byte[]> collectWrittenKeys(List<Step> steps) {
        SortedSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        steps.forEach(step -> step.writes().forEach(write -> keys.add(write.key())));
        return keys;
    }

    /** Returns a read that stands for the covered rows of step in a conflict. */
    public static Read getFirstCoveredRead(Step step) {
        return step.reads().stream()
                .filter(read -> isCovered(read) || read.kind() == Read.Kind.WATCHED_RANGE)
                .findFirst()
                .orElseGet(() ->
                        Read.ofKey(Read.Kind.VALUE, step.writes().getFirst().key()));
    }

    /** Compares the rows of step in state. */
    public Verdict compareRows(Step step, List<Step> steps, StoreReader state, long snapshotSeqno, BlockingMode mode) {
        RowChecksum local = compute(step, steps, coversReplacedRows, state, snapshotSeqno, mode);
        return local == null || local.rowCount != rowCount
                ? Verdict.OTHER_ROWS
                : local.value == value ? Verdict.EQUAL : Verdict.DIFFERENT;
    }

    public long getVerifiedSeqno() {
        return verifiedSeqno;
    }

    public void setVerifiedSeqno(long seqno) {
        verifiedSeqno = seqno;
    }

    void encode(ByteWriter out) {
        out.writeVarInt(rowCount << 1 | (coversReplacedRows ? COVERS_REPLACED_ROWS : 0))
                .writeInt(value);
    }

    static RowChecksum decode(ByteReader in) {
        int header = in.readVarInt();
        return new RowChecksum((header & COVERS_REPLACED_ROWS) != 0, header >>> 1, in.readInt());
    }

    private static boolean isCovered(Read read) {
        return (read.kind() == Read.Kind.VALUE
                        || (read.kind() == Read.Kind.RANGE && read.rowCount() > 0 && !read.ignoresDeletions()))
                && isTableKey(read.key());
    }

    private static boolean isTableKey(byte[] key) {
        return Byte.toUnsignedInt(key[0]) >= FIRST_TABLE_PREFIX;
    }

    private static final class Accumulator {
        final StoreReader state;
        final BlockingMode mode;
        final CRC32C checksum = new CRC32C();
        int count;
        long maxSeqno;

        Accumulator(StoreReader state, BlockingMode mode) {
            this.mode = mode;
            this.state = state;
        }

        void addRow(byte[] key) {
            VersionedValue row = state.get(key, mode);
            if (row != null) {
                addValue(key, row.value(), row.seqno());
            }
        }

        /** It stops at the first row beyond those that the origin has found. */
        void addRange(Read range) {
            try (Cursor rows = state.scan(range.key(), range.end(), false, mode)) {
                for (long index = 0; index <= range.rowCount() && rows.next(); index++) {
                    addValue(rows.getKey(), rows.getValue(), rows.getSeqno());
                }
            }
        }

        private void addValue(byte[] key, byte[] value, long seqno) {
            checksum.update(key);
            checksum.update(value);
            count++;
            maxSeqno = Math.max(maxSeqno, seqno);
        }
    }
}
