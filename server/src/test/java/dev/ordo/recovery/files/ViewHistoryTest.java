package dev.ordo.recovery.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.log.SegmentedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of 30 views has ten entries, and a site restarts in each. */
class ViewHistoryTest {
    private static final List<Entry> ENTRIES = LongStream.rangeClosed(1, 300)
            .mapToObj(seqno -> createEntry(seqno, (seqno + 9) / 10))
            .toList();

    private final ViewHistory views = ViewHistory.decode(new byte[0]);

    @TempDir
    Path directory;

    /** The site has applied the entries after recordedSeqno under a release that keeps no history. */
    @ParameterizedTest
    @ValueSource(ints = {140, 255, 290, 300})
    void addsTheViewsThatHaveEndedDuringARollback(int recordedSeqno) throws IOException {
        views.recordApplied(ENTRIES.subList(0, recordedSeqno));

        recoverFromLog();

        for (int seqno = 10; seqno < 300; seqno += 10) {
            assertThat(views.mayLackEntries(createState(ENTRIES), createState(ENTRIES.subList(0, seqno))))
                    .as("seqno=%d", seqno)
                    .isFalse();
        }
    }

    /** The history was ahead of the store at a crash, and the cluster has then lost the entries from seqno 281 on. */
    @Test
    void replacesTheEndOfAViewThatTheLogContradicts() throws IOException {
        List<Entry> lostEntries = LongStream.rangeClosed(1, 286)
                .mapToObj(seqno -> seqno <= 280
                        ? ENTRIES.get((int) seqno - 1)
                        : new Entry(seqno, seqno < 286 ? 28 : 29, 0, new View(28, 1, List.of(1), View.Reason.STARTUP)))
                .toList();
        views.recordApplied(lostEntries);

        recoverFromLog();

        assertThat(views.mayLackEntries(createState(ENTRIES), createState(lostEntries.subList(0, 285))))
                .isTrue();
    }

    private void recoverFromLog() throws IOException {
        try (SegmentedLog log = SegmentedLog.open(directory, 1 << 20)) {
            log.recoverRecords(0, _ -> {});
            log.reset(1, new byte[0]);
            for (Entry entry : ENTRIES) {
                log.append(entry.seqno(), entry.encode());
            }
            log.sync();
            views.recoverFromLog(log, createState(ENTRIES));
        }
    }

    private static Entry createEntry(long seqno, long view) {
        return new Entry(
                seqno,
                view,
                0,
                seqno % 10 == 1 ? new View(view - 1, 1, List.of(1), View.Reason.STARTUP) : new Rejoin(1, seqno));
    }

    private static OrderState createState(List<Entry> entries) {
        OrderState state =
                OrderState.createFounding(new Configuration(1, List.of(new Configuration.Site(1, true, ""))), 0);
        entries.forEach(state::apply);
        return state;
    }
}
