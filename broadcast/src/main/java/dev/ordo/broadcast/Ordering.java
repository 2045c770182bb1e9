package dev.ordo.broadcast;

/** How payloads get their seqnos. */
public enum Ordering {
    /** The sequencer assigns them. */
    SEQUENCER,

    /**
     * Every site merges the origins' timestamps, as long as all connected sites have this setting and are prompt. It
     * removes the detour through the sequencer: 10 ms at the farthest site of the rail network, and 19 ms without its
     * central site. It is off by default, because every commit then waits for every site, so that a pause or crash of any
     * site delays all. Turn it on where no site is central and the machines are quiet (journal/timestamp-order.md).
     */
    TIMESTAMP
}
