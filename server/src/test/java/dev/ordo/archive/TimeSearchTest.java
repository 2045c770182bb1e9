package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.message.CommitGuards;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    @ParameterizedTest
    @ValueSource(longs = {160, 250, 390})
    void slightlyFastClockOmitsNoEarlierEntry(long offsetMillis) {
        assertThat(findSeqno(offsetMillis, 0, 2100, true)).isEqualTo(2001);
    }

    /** Site 1 commits every 10 ms. Every 200 ms, the others' leases follow its own by 10 ms. */
    @ParameterizedTest
    @ValueSource(longs = {0, 30, 100, 150})
    void commitsOfASlightlyFastSiteEndAtTheTarget(long offsetMillis) {
        TimeSearch search = new TimeSearch(Instant.ofEpochMilli(START_MILLIS + 10_105));
        Map<Long, Long> trueMillisBySeqno = new HashMap<>();
        long foundSeqno = 0;
        long seqno = 0;
        long digestSeqno = 0;
        for (long trueMillis = 0; foundSeqno == 0 && trueMillis < 20_000; trueMillis += 10) {
            for (int siteId = 1; foundSeqno == 0 && siteId <= 3; siteId++) {
                long clockMillis = START_MILLIS + trueMillis + (siteId == 1 ? offsetMillis : 0);
                if (trueMillis % 200 == (siteId == 1 ? 0 : 10)) {
                    Message lease = new Message.Lease(clockMillis, 3, digestSeqno, 0, false, false, 0);
                    foundSeqno = search.addEntry(createEntry(++seqno, seqno - 1, siteId, lease));
                    digestSeqno = seqno;
                } else if (siteId == 1) {
                    long timestamp = (clockMillis - DateTimes.EPOCH_UNIX_SECONDS * 1000) * 1000;
                    Message commit = new Message.Commit(0, timestamp, null, List.of(), 0, 0, CommitGuards.NONE);
                    foundSeqno = search.addEntry(createEntry(++seqno, seqno - 1, siteId, commit));
                }
                trueMillisBySeqno.putIfAbsent(seqno, trueMillis);
            }
        }

        // The proven lead lacks the 10 ms after which the others have applied an entry.
        assertThat(trueMillisBySeqno.get(foundSeqno)).isEqualTo(offsetMillis == 0 ? 10_110 : 10_100);
    }

    /** Sites 1 and 2 are a majority of the voters, site 3 is far from them, and the standbys are down. */
    @ParameterizedTest
    @CsvSource({"4, 200, 0, false", "5, 400, 0, false", "5, 200, 2000, true", "5, 1000, 5000, true"})
    void tellsALongLinkFromASlowClock(int siteCount, int linkDelayMillis, long lagMillis, boolean isDisputed) {
        TimeSearch search = new TimeSearch(Instant.ofEpochMilli(START_MILLIS + 2000 * 50));
        search.setSiteCount(siteCount);
        long foundSeqno = 0;
        for (int seqno = 1000; foundSeqno == 0 && seqno < 2300; seqno++) {
            int siteId = 1 + seqno % 3;
            int delayMillis = siteId == 3 ? linkDelayMillis : 0;
            long clockMillis = START_MILLIS + seqno * 50L - delayMillis - (siteId == 3 ? lagMillis : 0);
            Message lease = new Message.Lease(clockMillis, 3, seqno - 1 - 2 * delayMillis / 50, 0, false, false, 0);
            foundSeqno = search.addEntry(createEntry(seqno, seqno - 1, siteId, lease));
        }

        assertThat(search.getDisputedSeqno()).isEqualTo(isDisputed ? 2001 : 0);
        assertThat(foundSeqno == 2001).as("foundSeqno=%d", foundSeqno).isEqualTo(!isDisputed);
    }

    private static DecodedEntry createEntry(long seqno, long stableSeqno, int siteId, Message message) {
        byte[] batch = MessageCodec.encodeBatch(seqno, MessageCodec.encodeMessage(message));
        return new DecodedEntry(new Entry(seqno, 0, stableSeqno, new Payload(siteId, 1, seqno, false, batch)));
    }

    private static long findSeqno(long offsetMillis, int endSeqno) {
        return findSeqno(offsetMillis, 0, endSeqno);
    }

    private static long findSeqno(long offsetMillis, int linkDelayMillis, int endSeqno) {
        return findSeqno(offsetMillis, linkDelayMillis, endSeqno, false);
    }

    private static long findSeqno(long offsetMillis, int linkDelayMillis, int endSeqno, boolean hasDigests) {
        TimeSearch search = new TimeSearch(Instant.ofEpochMilli(START_MILLIS + 2000 * 50));
        long foundSeqno = 0;
        for (int seqno = 1; foundSeqno == 0 && seqno < endSeqno; seqno++) {
            int siteId = 1 + seqno % 4;
            long clockMillis = START_MILLIS + seqno * 50L + (siteId == 1 ? offsetMillis : -linkDelayMillis);
            long stableSeqno = Math.max(0, seqno - 1 - 2 * linkDelayMillis / 50);
            Message lease = new Message.Lease(clockMillis, 3, hasDigests ? stableSeqno : 0, 0, false, false, 0);
            foundSeqno = search.addEntry(createEntry(seqno, stableSeqno, siteId, lease));
        }
        return foundSeqno;
    }
}
