package dev.ordo.cli.recovery;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ordo replica}. */
@Command(name = "replica", description = "Adds and removes replicas, which serve clients but do not vote.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ReplicaCommand {
    @Spec
    CommandSpec specification;

    /** The files go first, because writing them checks the arguments. They are deleted if the cluster refuses. */
    @Command(description = "Adds a replica. Once started, it copies the rows and then serves clients.")
    void add(
            @Mixin ConnectionOptions connection,
            @Mixin SiteCommand.NewSiteOptions replica,
            @Option(
                            names = "--upstream",
                            paramLabel = "ID",
                            description = "The site or replica to follow (default: that of --member-config).")
                    @Nullable
                    Integer upstreamId)
            throws IOException, SQLException {
        SiteAddress address = SiteAddress.parse(replica.siteId, replica.address);
        if (Files.exists(replica.outputDirectory)) {
            throw new IllegalArgumentException(
                    "%s already exists: choose a new --output-dir".formatted(replica.outputDirectory));
        }
        SiteConfiguration member = SiteConfiguration.load(replica.memberConfigurationFile);
        replica.settings.putIfAbsent(
                Setting.REPLICA_UPSTREAM.key(),
                String.valueOf(Objects.requireNonNullElse(upstreamId, member.getSiteId())));
        SiteConfiguration configuration = ClusterInitializer.initializeJoiningSite(
                new ClusterInitializer.Site(address, replica.outputDirectory),
                member,
                replica.authorityDirectory,
                replica.settings);
        try {
            printLine(connection.callFunction("ordo_add_replica", address.id()));
        } catch (IOException | SQLException | RuntimeException exception) {
            MoreFiles.deleteRecursively(replica.outputDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            throw exception;
        }
        replica.printSummary(member, configuration, specification.commandLine().getOut());
    }

    @Command(description = "Removes a replica, whether it runs or not. It gets no further rows.")
    void remove(@Mixin ConnectionOptions connection, @Parameters(paramLabel = "ID") int replicaId)
            throws IOException, SQLException {
        printLine(connection.callFunction("ordo_remove_replica", replicaId));
    }

    private void printLine(String line) {
        specification.commandLine().getOut().println(line);
    }
}
