package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Rejoin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's vote across crashes. A crash abandons a run, and a power loss also deletes its volatile file. */
class EntrySkipTest {
    private static final long SEQNO = 13;

    @TempDir
    private Path directory;

    private Path volatileFile;
    private EntrySkip peer;

    @BeforeEach
    void createPeer(@TempDir Path peerDirectory) {
        volatileFile = directory.resolve("volatile");
        peer = new EntrySkip(peerDirectory, SEQNO, List.of(), () -> List.of(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnEntryThatWasPublishedDirectlyBeforeACrash(boolean losesPower) throws IOException {
        EntrySkip firstRun = applyEntries(0, SEQNO - 1);
        firstRun.recordFailure(SEQNO - 1);
        firstRun.recordApplied(createEntry(SEQNO));
        if (losesPower) {
            Files.delete(volatileFile);
        }

        assertVoteIsRefused();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "volatile", "applied-entry"})
    void refusesAPublishedEntryWhateverFileIsDamaged(String damagedFileName) throws IOException {
        applyEntries(0, SEQNO);
        Files.write(directory.resolve(damagedFileName), new byte[24]);

        assertVoteIsRefused();
    }

    @Test
    void votesAfterTheProcessHasExitedAtTheEntry() throws IOException {
        applyEntries(0, SEQNO - 1);

        sendVotes(failAndVote());

        assertThat(peer.listAwaitedSiteIds()).isEmpty();
    }

    @Test
    void votesAfterAPowerLossDuringTheHang() throws IOException {
        applyEntries(0, SEQNO - 1).recordFailure(SEQNO);
        Files.deleteIfExists(volatileFile);

        sendVotes(failAndVote());

        assertThat(peer.listAwaitedSiteIds()).isEmpty();
    }

    @Test
    void refusesEveryEntryAfterAPowerLossUntilItHasRejoined() throws IOException {
        applyEntries(0, 2);
        Files.delete(volatileFile);
        assertVoteIsRefused();

        EntrySkip run = applyEntries(0, 3);
        run.appliedEntry.setIncarnation(7);
        run.recordApplied(new Entry(4, 0, 0, new Rejoin(1, 7)));
        sendVotes(failAndVote());

        assertThat(peer.listAwaitedSiteIds()).isEmpty();
    }

    @Test
    void withdrawsItsVoteOnceTheSettingIsRemoved() throws IOException {
        sendVotes(failAndVote());

        sendVotes(applyEntries(0, SEQNO - 1));

        assertThat(peer.listAwaitedSiteIds()).containsExactly(1);
    }

    @Test
    void neverRepeatsItsVoteForAnEntryThatItHasAppliedSince() throws IOException {
        failAndVote();
        List<Entry> log = List.of(createEntry(SEQNO));
        assertThat(applyEntries(0, SEQNO).withholdVotedEntries((_, _, _) -> log).readEntries(SEQNO, SEQNO, 1000))
                .isEqualTo(log);

        sendVotes(applyEntries(SEQNO, SEQNO - 1));

        assertThat(peer.listAwaitedSiteIds()).containsExactly(1);
        assertVoteIsRefused();
    }

    private void assertVoteIsRefused() {
        assertThatThrownBy(this::failAndVote).hasMessageContaining("an earlier run has applied engine.skip_seqno=13");
    }

    private EntrySkip failAndVote() throws IOException {
        applyEntries(0, SEQNO - 1).recordFailure(SEQNO);
        EntrySkip run = applyEntries(SEQNO, SEQNO - 1);
        run.castVote(createEntry(SEQNO));
        return run;
    }

    /** Starts a run, which applies the log up to lastSeqno. */
    private EntrySkip applyEntries(long configuredSeqno, long lastSeqno) throws IOException {
        EntrySkip run = new EntrySkip(directory, configuredSeqno, List.of(), () -> List.of(2));
        run.appliedEntry.startRun(volatileFile, List.of());
        for (long seqno = 1; seqno <= lastSeqno; seqno++) {
            run.recordApplied(createEntry(seqno));
        }
        return run;
    }

    private void sendVotes(EntrySkip run) {
        run.sendVote((_, vote) -> peer.handleVote(1, vote));
    }

    private static Entry createEntry(long seqno) {
        return new Entry(seqno, 0, 0, new Rejoin(1, 1));
    }
}
