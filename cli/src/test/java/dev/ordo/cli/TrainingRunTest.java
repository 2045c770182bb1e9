package dev.ordo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainingRunTest {
    @Test
    void commitsItsStatements(@TempDir Path directory) throws Exception {
        TrainingRun.createSites(directory);
        assertThat(new TrainingRun(directory).runSites(Duration.ofMillis(100))).isPositive();
    }
}
