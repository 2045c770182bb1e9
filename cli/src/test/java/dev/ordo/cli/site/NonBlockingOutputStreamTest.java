package dev.ordo.cli.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputStreamTest {
    @Test
    @Timeout(60)
    void dropsAndCountsLinesWhileTheTargetIsBlocked() {
        ByteArrayOutputStream target = new ByteArrayOutputStream();
        try (PrintStream log = new PrintStream(new NonBlockingOutputStream(new PrintStream(target)))) {
            int acceptedLineCount = NonBlockingOutputStream.MAX_QUEUED_WRITE_COUNT + 1;
            synchronized (target) {
                for (int index = 0; index < acceptedLineCount + 7; index++) {
                    log.print("line\n");
                }
            }
            await().untilAsserted(() -> assertThat(target.toString(StandardCharsets.UTF_8))
                    .isEqualTo(
                            "line\n".repeat(acceptedLineCount) + "\nWARN The log was blocked: droppedLineCount=7\n"));
        }
    }
}
