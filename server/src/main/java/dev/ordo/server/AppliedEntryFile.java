package dev.ordo.server;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.broadcast.Entry;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.StateFile;
import dev.ordo.server.LogWatermark.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Keeps the last position that any earlier run of the site has published. Each run starts its {@link LogWatermark} anew. */
final class AppliedEntryFile {
    final Path file;

    AppliedEntryFile(Path directory) {
        file = directory.resolve("applied-entry");
    }

    /** Must precede the replacement of marks. */
    void recordMarks(List<LogWatermark.Mark> marks) throws IOException {
        for (LogWatermark.Mark mark : marks) {
            if (mark.applied().isAfter(readPosition())) {
                StateFile.writePortable(
                        file,
                        Bytes.concat(
                                Longs.toByteArray(mark.applied().view()),
                                Longs.toByteArray(mark.applied().seqno())));
            }
        }
    }

    boolean containsEntry(Entry entry) throws IOException {
        return !Position.of(entry).isAfter(readPosition());
    }

    private Position readPosition() throws IOException {
        if (!Files.exists(file)) {
            return Position.NONE;
        }
        try {
            ByteBuffer content = ByteBuffer.wrap(StateFile.read(file).bytes());
            return new Position(content.getLong(), content.getLong());
        } catch (CorruptionException _) {
            return Position.NONE;
        }
    }
}
