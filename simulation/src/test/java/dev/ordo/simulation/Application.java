package dev.ordo.simulation;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;

/** What runs on top of the broadcast in a simulation: its replicas, their clients, and the checks on their results. */
interface Application {
    /** An immutable applied state, as a site has it on disk or copies it from a donor. */
    interface Checkpoint {
        OrderState getOrderState();
    }

    /** The application in one run of one site. */
    interface Replica {
        void deliverOptimistic(Entry entry);

        /** Withdraws the last optimistically delivered entry. */
        void discardLast();

        /** Applies the oldest optimistically delivered entry, which is final. */
        void applyNext();

        /** Ends a batch of applied entries. */
        void publish();

        Checkpoint createCheckpoint();
    }

    Checkpoint createFoundingCheckpoint(Configuration configuration);

    Replica startReplica(SiteProcess process, Checkpoint checkpoint);

    /** Starts one request that must succeed, at a cluster without faults. */
    void startProbe(SiteProcess process, Runnable onSuccess);

    /** Makes the clients stop, and wait for their answers. */
    void stopLoad();

    /** Returns whether no client waits for an answer. */
    boolean isIdle();
}
