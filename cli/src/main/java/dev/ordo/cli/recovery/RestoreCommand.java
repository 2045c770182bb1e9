package dev.ordo.cli.recovery;

import dev.ordo.cli.site.ArchiveOptions;
import dev.ordo.cli.site.NewClusterOptions;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.server.config.ClusterInitializer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ordo restore}. */
@Command(
        name = "restore",
        description = {
            "Like init, but the new cluster starts with a backup's rows, users and passwords.",
            "It has an id and certificates of its own, so it never talks to the cluster of the backup."
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RestoreCommand implements Callable<Integer> {
    @Spec
    CommandSpec specification;

    @Parameters(paramLabel = "BACKUP", description = "A directory from `ordo backup` or `ordo import`.")
    Path backupDirectory;

    @Mixin
    NewClusterOptions options;

    @Mixin
    ArchiveOptions archive;

    @Option(
            names = "--hard-links",
            description = "Shares the backup's immutable files instead of copying them; needs one file system.")
    boolean usesHardLinks;

    @Override
    public Integer call() throws IOException {
        List<ClusterInitializer.Site> sites = options.readSites();
        Backup backup = Backup.openVerified(backupDirectory);
        long seqno = archive.restoreBackup(backup, state -> {
            ClusterInitializer.initializeCluster(
                    sites, options.getAuthorityDirectory(), options.getSettings(), state.createFounder(usesHardLinks));
            return state.getSummary().seqno();
        });
        PrintWriter output = specification.commandLine().getOut();
        output.println("Restored " + backup.getSummary().format());
        if (archive.isPresent()) {
            output.println("Applied and verified the archive through seqno " + seqno);
        }
        options.printNextSteps(sites, output);
        return 0;
    }
}
