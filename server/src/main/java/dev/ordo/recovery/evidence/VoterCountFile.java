package dev.ordo.recovery.evidence;

import com.google.common.primitives.Longs;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The number of other voters in the applied configuration. It is needed when the store, which holds that, cannot be opened. */
public final class VoterCountFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(VoterCountFile.class);

    private VoterCountFile() {}

    /** Returns whether no other site has the rows. Without a readable file, the sites in the settings count. */
    public static boolean isOnlyCopy(SiteConfiguration configuration) {
        if (configuration.getLocalSite().isReplica()) {
            return false;
        }
        try {
            return Longs.fromByteArray(StateFile.read(getFile(configuration)).bytes()) == 0;
        } catch (IOException _) {
            return configuration.getSites().size() == 1;
        }
    }

    public static void recordMembership(SiteConfiguration configuration, Configuration membership) {
        long otherVoterCount = membership.sites().stream()
                .filter(site -> site.isVoter() && site.id() != configuration.getSiteId())
                .count();
        try {
            StateFile.writePortable(getFile(configuration), Longs.toByteArray(otherVoterCount));
        } catch (IOException exception) {
            LOGGER.warn("Cannot record otherVoterCount={}: {}", otherVoterCount, exception.toString());
        }
    }

    private static Path getFile(SiteConfiguration configuration) {
        return configuration.getDataDirectory().resolve("other-voters");
    }
}
