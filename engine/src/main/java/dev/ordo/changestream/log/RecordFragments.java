package dev.ordo.changestream.log;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.List;

/**
 * The {@link StreamRecord}s that the origin of a recorded commit has encoded. They are writes whose position in the stream is
 * assigned at delivery, so they are limited, counted and chunked like all writes. A fragment's value is its {@link Start} and
 * some bytes of records.
 */
public final class RecordFragments {
    /** The sections of a commit, in the order of their keys. */
    public enum Section {
        BEFORE_CHANGES,
        /** Every recorded commit has it, if only with one empty fragment. */
        CHANGES,
        /** It is a transaction of its own in the stream, which a consumer does not confirm with the changes. */
        AFTER_COMMIT
    }

    /** What a fragment starts. The order of the constants is part of the message format. */
    public enum Start {
        /** It continues the last record. */
        NOTHING,
        PART,
        TRANSACTION
    }

    /** It is half of a chunk, so that fragments enlarge no chunk much. */
    private static final int MAX_FRAGMENT_BYTES = 8 << 10;

    private static final List<Section> SECTIONS = List.of(Section.values());
    private static final List<Start> STARTS = List.of(Start.values());

    private RecordFragments() {}

    public static Start readStart(byte[] fragment) {
        return STARTS.get(fragment[0]);
    }

    public static void copyRecords(byte[] fragment, ByteWriter out) {
        out.writeBytes(fragment, 1, fragment.length - 1);
    }

    /** Adds the records of one section to the writes of a transaction. */
    public static final class Writer {
        private final KeyValueTransaction transaction;
        private final Section section;
        private final ByteWriter records = new ByteWriter();
        private int fragmentCount;

        public Writer(KeyValueTransaction transaction, Section section) {
            this.transaction = transaction;
            this.section = section;
        }

        public void addRecord(StreamRecord streamRecord) {
            if (StreamLog.isPartFull(records)) {
                flushPart();
            }
            streamRecord.encode(records);
        }

        public void finishSection() {
            flushPart();
        }

        private void flushPart() {
            Start start = fragmentCount == 0 && section == Section.AFTER_COMMIT ? Start.TRANSACTION : Start.PART;
            int offset = 0;
            do {

                int length = Math.min(records.size() - offset, MAX_FRAGMENT_BYTES);
                transaction.put(
                        StreamKeys.createFragmentKey(SECTIONS.indexOf(section), fragmentCount++),
                        new ByteWriter(1 + length)
                                .writeByte(STARTS.indexOf(start))
                                .writeBytes(records.array(), offset, length)
                                .toByteArray());
                offset += length;
                start = Start.NOTHING;
            } while (offset < records.size());
            records.truncate(0);
        }
    }
}
