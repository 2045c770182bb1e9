package dev.ordo.cli.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ordo backup}. */
@Command(
        name = "backup",
        description = {
            "Writes a verified backup of all acknowledged commits, while the site keeps serving.",
            "It appears on the site's machine, under the setting backup.directory. Copy it elsewhere from there."
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BackupCommand implements Callable<Integer> {
    @Spec
    CommandSpec specification;

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--stale",
            description =
                    "Needs no majority, and takes the commits that the site has applied. With --config, it accepts a log that may lack the last commits.")
    boolean isStale;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Reads the store and the log of this stopped site instead. NAME is then a path.")
    @Nullable
    Path configurationFile;

    @Parameters(paramLabel = "NAME", description = "The name of the new backup's directory.")
    String name;

    @Override
    public Integer call() throws IOException, SQLException {
        Backup.Summary summary = configurationFile != null
                ? OfflineSite.createBackup(SiteConfiguration.load(configurationFile), Path.of(name), isStale)
                        .getSummary()
                : new ObjectMapper()
                        .readValue(
                                connection.callFunction(isStale ? "ordo_backup_stale" : "ordo_backup", name),
                                Backup.Summary.class);
        specification.commandLine().getOut().println("Created " + summary.format());
        return 0;
    }
}
