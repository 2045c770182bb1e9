package dev.ordo.recovery.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.engine.Engine;
import dev.ordo.log.SegmentedLog;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifiedReplayTest {
    private static final Configuration MEMBERSHIP = new Configuration(
            1,
            IntStream.rangeClosed(1, 3)
                    .mapToObj(id -> new Configuration.Site(id, true, ""))
                    .toList());

    @TempDir
    Path directory;

    private final MemoryStore store = new MemoryStore();
    private final List<DecodedEntry> entries = new ArrayList<>();
    private VerifiedReplay replay;

    @BeforeEach
    void applyFirstLease() throws IOException {
        Engine.createFoundingState(store, MEMBERSHIP, "");
        replay = new VerifiedReplay(store);
        applyEntry(1, new Message.Lease(1, 3, 0, 0, false, false, 0));
    }

    @Test
    void logReplayFailsIfNoSiteHasItsDigest() throws IOException {
        applyLease(2, false);

        assertThatThrownBy(this::replayLog).hasMessageContaining("differs from every site's");
    }

    @Test
    void logReplayIgnoresSiteThatDiffersFromAnother() throws IOException {
        applyLease(2, false);
        applyLease(3, true);
        applyLease(2, false);

        replayLog();

        assertThat(StoreFiles.readSeqno(directory.resolve("store"))).isEqualTo(5);
    }

    @Test
    void storesInternalErrorOnlyOnceASiteConfirmsIt() throws IOException {
        replay.storeConfirmedEntries();
        DecodedEntry entry = applyEntry(1, new Message.Command(new byte[1]));
        entry.setOutcome(0, Replayer.handleExecutorFailure(new NullPointerException("injected")));
        replay.recordOutcomes(entry);
        replay.storeConfirmedEntries();

        assertThat(store.getPublishedSeqno()).isEqualTo(2);
        assertThatThrownBy(replay::checkResult).hasMessageContaining("internal error");

        applyLease(2, true);
        applyLease(3, true);
        replay.storeConfirmedEntries();
        replay.checkResult();
        assertThat(store.getPublishedSeqno()).isEqualTo(5);
    }

    /** Applies a lease with a digest of the previous lease's seqno. */
    private void applyLease(int siteId, boolean hasSameDigest) throws IOException {
        DecodedEntry previous = entries.stream()
                .filter(entry -> entry.getMessages().getFirst() instanceof Message.Lease)
                .toList()
                .getLast();
        long digest = previous.getStateDigest() + (hasSameDigest ? 0 : 1);
        applyEntry(siteId, new Message.Lease(1, 3, previous.getSeqno(), digest, false, false, 0));
    }

    private DecodedEntry applyEntry(int siteId, Message message) throws IOException {
        long seqno = entries.size() + 2L;
        byte[] data = MessageCodec.encodeBatch(seqno, MessageCodec.encodeMessage(message));
        entries.add(new DecodedEntry(new Entry(seqno, 0, seqno, new Payload(siteId, 0, seqno, true, data))));
        replay.applyEntry(entries.getLast());
        return entries.getLast();
    }

    private void replayLog() throws IOException {
        try (RocksStore copy = RocksStore.open(directory.resolve("store"), StoreFiles.OFFLINE_OPTIONS);
                SegmentedLog log = SegmentedLog.open(directory.resolve("log"), 1 << 20)) {
            Engine.createFoundingState(copy, MEMBERSHIP, "");
            copy.advanceDurableLogSeqno(1);
            log.reset(2, new byte[0]);
            for (DecodedEntry entry : entries) {
                log.append(entry.getSeqno(), entry.getEntry().encode());
            }
            log.sync();
        }
        LogReplay.applyLog(directory, directory.resolve("log"), directory.resolve("store"));
    }
}
