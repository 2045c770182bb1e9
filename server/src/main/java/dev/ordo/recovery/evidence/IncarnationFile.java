package dev.ordo.recovery.evidence;

import dev.ordo.log.CorruptionException;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The latest incarnations that ran on a data directory, oldest first, as 64-bit numbers in a {@link StateFile}. */
public final class IncarnationFile {
    public static final int MAX_INCARNATION_COUNT = 500;

    private IncarnationFile() {}

    /** Returns no incarnation if the file is missing or damaged. */
    public static List<Long> readIncarnations(Path file) throws IOException {
        List<Long> incarnations = new ArrayList<>();
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(StateFile.read(file).bytes()); buffer.hasRemaining(); ) {
                incarnations.add(buffer.getLong());
            }
            return incarnations;
        } catch (CorruptionException _) {
            return incarnations;
        }
    }

    public static void addIncarnation(Path file, long incarnation) throws IOException {
        List<Long> incarnations = readIncarnations(file);
        incarnations.add(incarnation);
        if (incarnations.size() > MAX_INCARNATION_COUNT) {
            incarnations.removeFirst();
        }
        ByteBuffer buffer = ByteBuffer.allocate(incarnations.size() * Long.BYTES);
        incarnations.forEach(buffer::putLong);
        StateFile.writePortable(file, buffer.array());
    }
}
