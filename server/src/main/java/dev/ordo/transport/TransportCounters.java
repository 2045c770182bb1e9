package dev.ordo.transport;

import java.util.concurrent.atomic.LongAdder;

/** Totals of the protocol lanes since the transport started. Byte counts exclude the headers of TLS, TCP and UDP. */
public final class TransportCounters {
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder flushCount = new LongAdder();
    final LongAdder droppedMessageCount = new LongAdder();
    final LongAdder connectionCount = new LongAdder();
    final LongAdder refusedConnectionCount = new LongAdder();
    final LongAdder sentDatagramCount = new LongAdder();
    final LongAdder missingDatagramCount = new LongAdder();
    final LongAdder restoredDatagramCount = new LongAdder();

    public long getSentBytes() {
        return sentBytes.sum();
    }

    public long getReceivedBytes() {
        return receivedBytes.sum();
    }

    public long getFlushCount() {
        return flushCount.sum();
    }

    /** Returns the number of messages that were dropped because a connection was down or its queue was full. */
    public long getDroppedMessageCount() {
        return droppedMessageCount.sum();
    }

    public long getConnectionCount() {
        return connectionCount.sum();
    }

    /** Returns the number of incoming connections that failed the preamble or the authentication. */
    public long getRefusedConnectionCount() {
        return refusedConnectionCount.sum();
    }

    public long getSentDatagramCount() {
        return sentDatagramCount.sum();
    }

    /** Returns the number of datagrams from peers that were lost or overtaken. */
    public long getMissingDatagramCount() {
        return missingDatagramCount.sum();
    }

    /** Returns the number of missing datagrams that parity restored. */
    public long getRestoredDatagramCount() {
        return restoredDatagramCount.sum();
    }
}
