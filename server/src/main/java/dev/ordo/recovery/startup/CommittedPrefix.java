package dev.ordo.recovery.startup;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.log.LogReader;
import dev.ordo.recovery.evidence.AppliedEntryFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.LogWatermark.Position;
import dev.ordo.recovery.evidence.VolatileWatermark;
import dev.ordo.recovery.files.LogReplay;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much of a stopped site's log is provably in the order, and whether that is all. A site answers before its own log has
 * an entry, and logs an entry before the order has it.
 */
final class CommittedPrefix {
    private final int siteId;
    private final OrderState state;
    private final AppliedEntryFile.@Nullable Bound bound;
    private final List<Position> appliedPositions = new ArrayList<>();
    private boolean reachesBound;
    private long stableSeqno;
    private long lastCommitSeqno;

    /** Scans the log in logDirectory, which continues storedState. */
    CommittedPrefix(SiteConfiguration configuration, DataDirectory directory, Path logDirectory, OrderState storedState)
            throws IOException {
        siteId = configuration.getSiteId();
        state = storedState.copy();
        stableSeqno = state.getSeqno();
        bound = new AppliedEntryFile(directory.getPath())
                .readBound(AppliedEntryFile.resolveVolatileFile(VolatileWatermark.resolveFile(configuration)));
        LogWatermark.readMarks(directory.getWatermarkDirectory()).forEach(mark -> appliedPositions.add(mark.applied()));
        if (bound != null) {
            appliedPositions.add(bound.position());
            reachesBound = !bound.position().isAfter(new Position(state.getView(), state.getSeqno()));
        }
        try {
            LogReader.readRecords(logDirectory, state.getSeqno() + 1, record -> addEntry(Entry.decode(record)));
        } catch (RuntimeException | AssertionError e) {
            throw new IOException(
                    "cannot read the site's log after seqno=%d: %s".formatted(state.getSeqno(), e.getMessage()), e);
        }
    }

    private void addEntry(Entry entry) {
        state.apply(entry);
        boolean isApplied = appliedPositions.stream()
                .anyMatch(applied -> applied.view() == entry.view() && applied.seqno() >= entry.seqno());
        stableSeqno = Math.max(stableSeqno, isApplied || isOnlyVoter() ? entry.seqno() : entry.stableSeqno());
        reachesBound |= bound != null && bound.position().equals(Position.of(entry));
        if (entry.seqno() > stableSeqno && LogReplay.hasCommit(entry)) {
            lastCommitSeqno = entry.seqno();
        }
    }

    /** The only voter is its own majority, so its log is the order. */
    private boolean isOnlyVoter() {
        return state.getConfiguration().getVoterSet() == SiteSet.of(siteId);
    }

    long getLastSeqno() {
        return stableSeqno;
    }

    /** Returns why a commit may be missing from the prefix, or null. A clean stop leaves the undecided ones to the other sites. */
    @Nullable
    String findOmission() {
        if (bound == null) {
            return isOnlyVoter()
                    ? null
                    : "the site has crashed, and has no record of the commits that it acknowledged before its log had them";
        }
        if (!reachesBound) {
            return "the site has applied seqno=%d, but its log lacks that entry and ends at seqno=%d"
                    .formatted(bound.position().seqno(), state.getSeqno());
        }
        return lastCommitSeqno > stableSeqno && !bound.isSealed()
                ? "the site has crashed before it knew the outcome of the transaction at seqno=" + lastCommitSeqno
                : null;
    }
}
