package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimedLogRetentionTest {
    /** The log grows by one entry of one byte each second, and is trimmed to the retention. */
    @ParameterizedTest
    @CsvSource({"1000000, 900", "2000, 200", "0, 0"})
    void retainsThePeriodWithinATenthOfTheFreeSpace(long freeBytes, long expectedEntryCount) {
        TimedLogRetention retention = new TimedLogRetention();
        long entryCount = 0;
        for (long seqno = 1; seqno <= 3 * TimedLogRetention.PERIOD.toSeconds(); seqno++) {
            entryCount++;
            retention.update(seqno - entryCount + 1, seqno, entryCount, freeBytes, TimeUnit.SECONDS.toNanos(seqno));
            entryCount = Math.min(entryCount, retention.getExtraBytes());
        }
        assertThat(entryCount).isEqualTo(expectedEntryCount);
    }
}
