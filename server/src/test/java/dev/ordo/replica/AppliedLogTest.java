package dev.ordo.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AppliedLogTest {
    @Test
    void servesEntriesThatTheDiskLacksFromMemory() {
        long durableSeqno = 2;
        byte[] data = new byte[1 << 20];
        List<Entry> entries = LongStream.rangeClosed(1, 12)
                .mapToObj(seqno -> new Entry(seqno, 1, 0, new Payload(1, 1, seqno, false, data)))
                .toList();
        AppliedLog log = AppliedLog.createOnDisk(0, () -> durableSeqno, (firstSeqno, lastSeqno, _) -> {
            assertThat(lastSeqno).isBetween(firstSeqno, durableSeqno);
            return entries.subList((int) firstSeqno - 1, (int) lastSeqno);
        });

        entries.forEach(entry -> log.appendEntries(List.of(entry)));

        assertThat(entries)
                .allSatisfy(entry -> assertThat(log.readEntries(entry.seqno())).startsWith(entry));
    }
}
