package dev.ordo.recovery.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.recovery.backup.LastBackupFile.LastBackup;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastBackupFileTest {
    /** A scheduled backup and an operator's can end at the same time. */
    @Test
    void staysReadableDuringConcurrentWrites(@TempDir Path directory) throws Exception {
        List<Callable<LastBackup>> backups = LongStream.rangeClosed(1, 200)
                .<Callable<LastBackup>>mapToObj(seqno -> () -> {
                    LastBackupFile.recordBackup(directory, new Backup.Summary("", seqno, Instant.EPOCH.toString(), 0));
                    return LastBackupFile.readBackup(directory);
                })
                .toList();

        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            for (Future<LastBackup> result : executor.invokeAll(backups)) {
                assertThat(result.get()).isNotEqualTo(LastBackup.NONE);
            }
        }
    }
}
