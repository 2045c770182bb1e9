package dev.ordo.transaction.statement;

import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.lock.LockManager;
import dev.ordo.transaction.sequence.SessionSequences;
import dev.ordo.transaction.sequence.SiteSequences;
import dev.ordo.transaction.snapshot.ClientVisibility;
import dev.ordo.transaction.snapshot.ReadGate;
import org.jspecify.annotations.Nullable;

/** What the statements of a connection keep from one transaction to the next. Each part is created on first use. */
public final class SessionState {
    public final ClientContext client;
    public final ClientVisibility visibility;

    /** The gate of the transaction whose statement has begun last. Null before the first. */
    public @Nullable ReadGate gate;

    private final SiteSequences siteSequences;
    private final LockManager lockManager;
    private @Nullable SessionSequences sequences;
    private @Nullable AdvisoryLocks locks;
    private @Nullable ParameterLabels parameterLabels;

    public SessionState(
            ClientContext client, ClientVisibility visibility, SiteSequences siteSequences, LockManager lockManager) {
        this.client = client;
        this.visibility = visibility;
        this.siteSequences = siteSequences;
        this.lockManager = lockManager;
    }

    public @Nullable SessionSequences findSequences() {
        return sequences;
    }

    public SessionSequences getSequences() {
        sequences = sequences != null ? sequences : new SessionSequences(siteSequences, visibility);
        return sequences;
    }

    public @Nullable AdvisoryLocks findLocks() {
        return locks;
    }

    public AdvisoryLocks getLocks() {
        locks = locks != null ? locks : new AdvisoryLocks(lockManager, client, () -> gate);
        return locks;
    }

    /** Returns whether the session holds an advisory lock or a row lock. */
    public boolean holdsLocks() {
        return locks != null && locks.holdsAnyLock();
    }

    public ParameterLabels getParameterLabels() {
        parameterLabels = parameterLabels != null ? parameterLabels : new ParameterLabels();
        return parameterLabels;
    }
}
