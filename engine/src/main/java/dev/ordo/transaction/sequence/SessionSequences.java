package dev.ordo.transaction.sequence;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.statemachine.message.Message;
import dev.ordo.transaction.snapshot.ClientVisibility;
import dev.ordo.transaction.snapshot.VisibilityWait;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The state of sequences that outlasts a session's transactions. */
public final class SessionSequences {
    final SiteSequences site;
    final RangeReservations rangeReservations;

    /** The values of {@code currval}, by sequence OID. */
    final Map<Integer, Long> currentValuesByOid = new HashMap<>();

    /** The sequence whose current value is {@code lastval}, or 0. */
    int lastOid;

    private final ClientVisibility visibility;
    private CompletableFuture<?> lastSkip = Futures.DONE;

    public SessionSequences(SiteSequences site, ClientVisibility visibility) {
        this.site = site;
        this.visibility = visibility;
        this.rangeReservations = new RangeReservations(site);
    }

    public int getLastOid() {
        return lastOid;
    }

    /** Forgets {@code currval} and {@code lastval}. */
    public void discardValues() {
        currentValuesByOid.clear();
    }

    /** Returns the action that restores the present {@code currval} and {@code lastval}. */
    public Runnable saveValues() {
        Map<Integer, Long> savedValues = Map.copyOf(currentValuesByOid);
        int savedOid = lastOid;
        return () -> {
            currentValuesByOid.clear();
            currentValuesByOid.putAll(savedValues);
            lastOid = savedOid;
        };
    }

    /** Returns a future that completes when no site of the client can repeat the values of a transaction that was rolled back. */
    public CompletableFuture<?> awaitSkips() {
        return lastSkip;
    }

    void showDraw(int sequenceOid, long value) {
        currentValuesByOid.put(sequenceOid, value);
        lastOid = sequenceOid;
    }

    void submitSkips(List<Message.SkipSequenceValues> skips) {
        if (!skips.isEmpty()) {
            VisibilityWait wait = visibility.startWait();
            lastSkip = CompletableFuture.allOf(
                            skips.stream().map(site.blocks::submitSkip).toArray(CompletableFuture[]::new))
                    .thenCompose(_ -> wait.awaitAppliedState());
        }
    }
}
