package dev.ordo.recovery.files;

import com.google.common.primitives.Ints;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The site from which a store was copied, directly or through other copies. Stores of one origin share its errors, so a
 * verification counts them once. A store is its own origin again once a verification has confirmed it.
 */
public final class Lineage {
    private static final String FILE_NAME = "ORIGIN";

    private Lineage() {}

    /** Returns the origin of the store of site {@code siteId}. */
    public static int readOrigin(Path storeDirectory, int siteId) throws IOException {
        Path file = storeDirectory.resolve(FILE_NAME);
        return Files.exists(file) ? Ints.fromByteArray(StateFile.read(file).bytes()) : siteId;
    }

    public static void writeOrigin(Path storeDirectory, int originSiteId) throws IOException {
        StateFile.writePortable(storeDirectory.resolve(FILE_NAME), Ints.toByteArray(originSiteId));
    }

    public static void clearOrigin(Path storeDirectory) throws IOException {
        Files.deleteIfExists(storeDirectory.resolve(FILE_NAME));
    }
}
