package dev.ordo.broadcast.message;

/** The traffic class of a frame. Each class needs its own connection, so that one never queues behind another. */
public enum Channel {
    /** Heartbeats, votes, seqno assignments and acks: small and urgent. May be sent redundantly. */
    CONTROL,
    /** The live stream of payloads. */
    PAYLOAD,
    /** Log entries for a site that catches up, and payloads that it has asked for. */
    CATCH_UP
}
