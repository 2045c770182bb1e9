package dev.ordo.session.tracking;

import com.google.common.base.CharMatcher;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.activity.StatementTexts;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs slow statements without their constants. A stall makes all statements slow, so the rate is limited. Thread-safe. */
public final class SlowStatementLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowStatementLog.class);
    private static final int MAX_LINES_PER_SECOND = 10;

    private long windowStartNanos = System.nanoTime();
    private int lineCount;
    private long skippedCount;

    void logStatement(SessionActivity.Identity identity, String text, long durationNanos) {
        long previouslySkippedCount;
        synchronized (this) {
            if (System.nanoTime() - windowStartNanos > TimeUnit.SECONDS.toNanos(1)) {
                windowStartNanos = System.nanoTime();
                lineCount = 0;
            }
            if (lineCount++ >= MAX_LINES_PER_SECOND) {
                skippedCount++;
                return;
            }
            previouslySkippedCount = skippedCount;
            skippedCount = 0;
        }
        String line = "durationMillis=%d, pid=%d, skippedLineCount=%d, user=%s, statement: %s"
                .formatted(
                        TimeUnit.NANOSECONDS.toMillis(durationNanos),
                        identity.processId(),
                        previouslySkippedCount,
                        identity.userName(),
                        StatementTexts.normalize(text));
        LOGGER.info("{}", CharMatcher.javaIsoControl().replaceFrom(line, ' '));
    }
}
