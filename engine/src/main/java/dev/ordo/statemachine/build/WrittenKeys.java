package dev.ordo.statemachine.build;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.function.Consumer;

/** The keys of a build's inputs that commits have written, and that this site has not yet caught up with. Thread-safe. */
final class WrittenKeys {
    private static final int MAX_BYTE_COUNT = 16 << 20;

    private ByteWriter log = new ByteWriter();
    private long completeAfterSeqno;
    volatile boolean hasHadKey;

    /** It will get all writes after startSeqno. */
    WrittenKeys(long startSeqno) {
        this.completeAfterSeqno = startSeqno;
    }

    synchronized void addKey(byte[] key, long seqno) {
        log.writeVarLong(seqno).writeSizedBytes(key);
        hasHadKey = true;
    }

    synchronized boolean isEmpty() {
        return log.size() == 0;
    }

    /** Drops all keys if nobody takes them. lastSeqno is that of the last applied entry. */
    synchronized void limitSize(long lastSeqno) {
        if (log.size() > MAX_BYTE_COUNT) {
            log = new ByteWriter();
            completeAfterSeqno = lastSeqno;
        }
    }

    /** Moves the keys through lastSeqno to output. Returns false if one after baseSeqno has been dropped. */
    boolean drainKeys(long baseSeqno, long lastSeqno, Consumer<byte[]> output) {
        ByteReader in;
        synchronized (this) {
            if (completeAfterSeqno > baseSeqno) {
                return false;
            }
            int end = 0;
            for (in = new ByteReader(log.array(), 0, log.size());
                    in.hasRemaining() && in.readVarLong() <= lastSeqno;
                    end = in.position()) {
                in.skip(in.readVarInt());
            }
            in = new ByteReader(log.array(), 0, end);
            log = new ByteWriter().writeBytes(log.array(), end, log.size() - end);
        }
        while (in.hasRemaining()) {
            long seqno = in.readVarLong();
            byte[] key = in.readSizedBytes();
            if (seqno > baseSeqno) {
                output.accept(key);
            }
        }
        return true;
    }
}
