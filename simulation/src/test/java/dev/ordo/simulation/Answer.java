package dev.ordo.simulation;

/**
 * One wait of a client, from its request to the reply.
 *
 * @param sqlState empty for a success
 */
record Answer(int siteId, long requestNanos, long replyNanos, String sqlState) {
    long getWaitNanos() {
        return replyNanos - requestNanos;
    }
}
