package dev.ordo.cli.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.session.tracking.AuditLog;
import dev.ordo.transaction.activity.SessionActivity;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

    @Test
    @Timeout(60)
    void keepsOrRefusesEachAuditedStatementWhileTheTargetIsBlocked() {
        ByteArrayOutputStream target = new ByteArrayOutputStream();
        SessionActivity.Identity identity = new SessionActivity.Identity(1, 10, "ordo", "127.0.0.1", 1);
        String statement = "DROP TABLE " + "sales, ".repeat(200) + "refunds";
        AtomicInteger acceptedCount = new AtomicInteger();
        PrintStream standardError = System.err;
        try (PrintStream log = new PrintStream(new NonBlockingOutputStream(new PrintStream(target)))) {
            System.setErr(log);
            synchronized (target) {
                for (int index = 0; index < 3000; index++) {
                    log.print("line\n");
                    AuditLog.logFailedLogin("guest", "10.0.0.1", "password authentication failed");
                }
                assertThatThrownBy(() -> {
                            for (; acceptedCount.get() < 10_000; acceptedCount.incrementAndGet()) {
                                AuditLog.logStatement(identity, statement);
                            }
                        })
                        .hasMessageContaining("log is blocked");
            }
            await().until(() -> target.toString(StandardCharsets.UTF_8).contains("droppedLineCount"));
        } finally {
            System.setErr(standardError);
        }

        List<String> lines = target.toString(StandardCharsets.UTF_8).lines().toList();
        assertThat(lines.stream()
                        .filter(line -> line.contains("event=login_failed"))
                        .count())
                .isEqualTo(3000);
        assertThat(lines.stream().filter(line -> line.contains("event=ddl")).count())
                .isEqualTo(acceptedCount.get())
                .isGreaterThan(3000);
    }
}
