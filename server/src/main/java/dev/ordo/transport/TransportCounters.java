package dev.ordo.transport;

import java.util.concurrent.atomic.LongAdder;

/** Totals of the protocol lanes since the transport started. Byte counts exclude the headers of TLS and TCP. */
public final class TransportCounters {
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder flushCount = new LongAdder();
    final LongAdder droppedMessageCount = new LongAdder();
    final LongAdder connectionCount = new LongAdder();
    final LongAdder refusedConnectionCount = new LongAdder();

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
}
