package dev.ordo.broadcast.site;

/** How payloads get their seqnos. */
public enum Ordering {
    /** The sequencer assigns them. */
    SEQUENCER,

    /**
     * The farthest sites give their payloads timestamps, which every site merges with the sequencer's, as long as all
     * connected sites have this setting and are prompt. It shortens their detour through the sequencer: by 13 ms on the rail
     * network, and by 25 ms without its central site. It is off by default, because every commit then waits for those sites,
     * so that a crash of one stalls all for about 0.3 s. Turn it on where the usual p99 matters more than that stall
     * (journal/decisions/timestamp-order.md).
     */
    TIMESTAMP
}
