package dev.ordo.recovery.evidence;

import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The content of a site's vote file.
 *
 * @param vote {@link Vote#LOST} if the file is missing or damaged
 * @param damage why the file cannot be trusted
 */
public record StoredVote(Vote vote, @Nullable String damage) {
    public static StoredVote readFrom(Path voteFile) throws IOException {
        try {
            StateFile.Content content = StateFile.read(voteFile);
            return new StoredVote(
                    Vote.decode(content.bytes()), content.isCopy() ? voteFile + " is a restored copy" : null);
        } catch (CorruptionException exception) {
            return new StoredVote(Vote.LOST, String.valueOf(exception.getMessage()));
        }
    }

    /** Makes the next start treat the disk as suspect. The site must be stopped. */
    public static void markSuspect(Path voteFile) throws IOException {
        StateFile.write(voteFile, readFrom(voteFile).vote().markSuspect().encode());
    }
}
