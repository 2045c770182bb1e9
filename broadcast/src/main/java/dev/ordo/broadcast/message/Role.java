package dev.ordo.broadcast.message;

/**
 * A site's role in its current view. The transitions are FOLLOWER to CANDIDATE (with the next view number), CANDIDATE
 * to SEQUENCER (a majority voted), and either of those to FOLLOWER (a timeout, or a higher view number).
 */
public enum Role {
    FOLLOWER,
    CANDIDATE,
    SEQUENCER
}
