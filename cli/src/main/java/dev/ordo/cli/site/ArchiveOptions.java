package dev.ordo.cli.site;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.archive.PointInTimeRecovery;
import dev.ordo.archive.RecoveryTarget;
import dev.ordo.recovery.backup.Backup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a point-in-time recovery. */
public final class ArchiveOptions {
    /** Founds a cluster on a backup, which may be deleted afterwards. */
    public interface Founder<T> {
        T foundCluster(Backup backup) throws IOException;
    }

    @Option(
            names = "--archive",
            paramLabel = "DIR",
            description = "A site's archive.directory, whose entries are applied to the backup. Repeatable.")
    List<Path> directories = new ArrayList<>();

    @Option(names = "--to-seqno", paramLabel = "SEQNO", description = "The last archived entry to apply.")
    @Nullable
    Long seqno;

    @Option(
            names = "--to-time",
            paramLabel = "TIME",
            description = "The time to recover to, with its offset, such as '2027-03-04 10:15:30.5+01'.")
    @Nullable
    String time;

    @Option(
            names = "--allow-unconfirmed",
            description = "Restore although recover-majority at a site that was down may have discarded this history.")
    boolean allowsUnconfirmed;

    public boolean isPresent() {
        return !directories.isEmpty() || seqno != null || time != null;
    }

    /** Passes founder the state that these options select, which is kept beside base in the meantime. */
    public <T> T restoreBackup(Backup base, Founder<T> founder) throws IOException {
        if (!isPresent()) {
            return founder.foundCluster(base);
        }
        if (directories.isEmpty() || (seqno == null) == (time == null)) {
            throw new IllegalArgumentException(
                    "point-in-time recovery needs --archive, and either --to-time or --to-seqno");
        }
        RecoveryTarget target = seqno != null
                ? new RecoveryTarget.AtSeqno(seqno)
                : new RecoveryTarget.AtTime(parseTime(Objects.requireNonNull(time)));
        Path scratchDirectory = Files.createTempDirectory(
                Path.of(base.getSummary().directory()).toRealPath().resolveSibling("."), "recovery-");
        try {
            return founder.foundCluster(PointInTimeRecovery.recoverBackup(
                    base, directories, target, allowsUnconfirmed, scratchDirectory.resolve("backup")));
        } finally {
            MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static Instant parseTime(String text) {
        try {
            return OffsetDateTime.parse(text.strip().replaceFirst(" ", "T")).toInstant();
        } catch (DateTimeParseException exception) {
            throw new IllegalArgumentException(
                    "--to-time '%s' is not a time with an offset, such as '2027-03-04 10:15:30+01'".formatted(text),
                    exception);
        }
    }
}
