package dev.ordo.server;

import com.google.common.primitives.Longs;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the seqno of the entry on which the apply thread has crashed or hung, until that entry is applied. Thread-safe. */
final class FailedEntryFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailedEntryFile.class);

    private final Path file;

    // Each side writes its own field before it reads the other, so the apply thread needs no lock for most entries.
    private volatile long failedSeqno;
    private volatile long appliedSeqno;

    FailedEntryFile(Path directory) {
        file = directory.resolve("failed-entry");
        try {
            failedSeqno = Longs.fromByteArray(StateFile.read(file).bytes());
        } catch (IOException exception) {
            LOGGER.debug("No failed entry is recorded: {}", exception.getMessage());
        }
    }

    /** Returns 0 if no entry has failed. */
    long getSeqno() {
        return failedSeqno;
    }

    /** A slow earlier entry, applied again after a restart, does not replace the record. */
    synchronized void recordFailure(long seqno) {
        if (seqno > failedSeqno && seqno > appliedSeqno) {
            failedSeqno = seqno;
            writeSeqno(seqno > appliedSeqno ? seqno : 0);
        }
    }

    /** Must precede the publication of the entry. */
    void recordApplied(long seqno) {
        appliedSeqno = seqno;
        if (seqno == failedSeqno) {
            writeSeqno(0);
        }
    }

    private synchronized void writeSeqno(long seqno) {
        failedSeqno = seqno;
        try {
            StateFile.writePortable(file, Longs.toByteArray(seqno));
        } catch (IOException exception) {
            LOGGER.warn("Cannot write failedSeqno={} to file={}: {}", seqno, file, exception.toString());
        }
    }
}
