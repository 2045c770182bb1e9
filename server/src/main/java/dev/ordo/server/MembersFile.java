package dev.ordo.server;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sites that a replica last knew. It needs them when it has lost its store, since no site dials a replica. */
final class MembersFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembersFile.class);

    private MembersFile() {}

    /** Without a readable file, it returns the sites in the settings. */
    static Configuration readMembers(SiteConfiguration configuration) {
        try {
            return OrderState.decode(StateFile.read(getFile(configuration)).bytes())
                    .getConfiguration();
        } catch (IOException _) {
            return ClusterInitializer.createMembership(configuration.getSites());
        }
    }

    static void recordMembers(SiteConfiguration configuration, Configuration members) {
        try {
            if (!members.equals(readMembers(configuration))) {
                StateFile.writePortable(
                        getFile(configuration),
                        OrderState.createFounding(members, 0).encode());
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot record the sites in file={}: {}", getFile(configuration), exception.toString());
        }
    }

    private static Path getFile(SiteConfiguration configuration) {
        return configuration.getDataDirectory().resolve("members");
    }
}
