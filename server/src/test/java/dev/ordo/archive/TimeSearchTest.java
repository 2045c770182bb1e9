package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Four sites send leases in turn, one every 50 ms. The target is the true time of seqno 2,000. */
class TimeSearchTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    @ParameterizedTest
    @CsvSource({"0, 2001, 2001", "-3600000, 2001, 2001", "3600000, 1920, 2001"})
    void oneWrongClockMovesTheResultByUnderFourSeconds(long offsetMillis, long minSeqno, long maxSeqno) {
        assertThat(findSeqno(offsetMillis, 2020)).isBetween(minSeqno, maxSeqno);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 2000, 3100, 3_600_000})
    void oneFastClockOmitsNoEarlierEntry(long offsetMillis) {
        assertThat(findSeqno(offsetMillis, 2100)).isEqualTo(2001);
    }

    /** Site 1 is the sequencer, so the other sites' leases are older than the entries that precede them. */
    @ParameterizedTest
    @ValueSource(ints = {150, 250, 500, 1000})
    void longLinksAdmitNoLaterEntry(int linkDelayMillis) {
        assertThat(findSeqno(0, linkDelayMillis, 2300)).isEqualTo(2004);
    }

    @ParameterizedTest
    @ValueSource(longs = {2000, 3_600_000})
    void fastClockIsDetectedOnLongLinks(long offsetMillis) {
        assertThat(findSeqno(offsetMillis, 250, 2300)).isEqualTo(2006);
    }

    @Test
    void slightlyFastClockOmitsNoEarlierEntry() {
        long seqno = findSeqno(250, 2100);

        ExpectedFailure.assertStillFails(
                "first omitted seqno",
                () -> assertThat(seqno).as("first omitted seqno").isGreaterThan(2000));
    }

    private static long findSeqno(long offsetMillis, int endSeqno) {
        return findSeqno(offsetMillis, 0, endSeqno);
    }

    private static long findSeqno(long offsetMillis, int linkDelayMillis, int endSeqno) {
        TimeSearch search = new TimeSearch(Instant.ofEpochMilli(START_MILLIS + 2000 * 50));
        long foundSeqno = 0;
        for (int seqno = 1; foundSeqno == 0 && seqno < endSeqno; seqno++) {
            int siteId = 1 + seqno % 4;
            long clockMillis = START_MILLIS + seqno * 50L + (siteId == 1 ? offsetMillis : -linkDelayMillis);
            long stableSeqno = Math.max(0, seqno - 1 - 2 * linkDelayMillis / 50);
            byte[] batch = MessageCodec.encodeBatch(
                    seqno, MessageCodec.encodeMessage(new Message.Lease(clockMillis, 3, 0, 0, false, false, 0)));
            foundSeqno = search.addEntry(
                    new DecodedEntry(new Entry(seqno, 0, stableSeqno, new Payload(siteId, 1, seqno, false, batch))));
        }
        return foundSeqno;
    }
}
