package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.Entry;
import dev.ordo.broadcast.Payload;
import dev.ordo.statemachine.DecodedEntry;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.MessageCodec;
import java.time.Instant;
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

    private static long findSeqno(long offsetMillis, int endSeqno) {
        TimeSearch search = new TimeSearch(Instant.ofEpochMilli(START_MILLIS + 2000 * 50));
        long foundSeqno = 0;
        for (int seqno = 1; foundSeqno == 0 && seqno < endSeqno; seqno++) {
            int siteId = 1 + seqno % 4;
            long clockMillis = START_MILLIS + seqno * 50L + (siteId == 1 ? offsetMillis : 0);
            byte[] batch = MessageCodec.encodeBatch(
                    seqno, MessageCodec.encodeMessage(new Message.Lease(clockMillis, 3, 0, 0, false, false, 0)));
            foundSeqno = search.addEntry(
                    new DecodedEntry(new Entry(seqno, 0, 0, new Payload(siteId, 1, seqno, false, batch))));
        }
        return foundSeqno;
    }
}
