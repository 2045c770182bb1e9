package dev.ordo.broadcast.link;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.message.Channel;

/** Sends frames to other sites. No method may block or call back into {@link dev.ordo.broadcast.Broadcast}. */
public interface Network {
    /** The size limit of a frame, in bytes. */
    int MAX_FRAME_BYTES = Payload.MAX_DATA_BYTES + (4 << 20);

    /**
     * Sends a frame, to be passed to {@link dev.ordo.broadcast.Broadcast#handleFrame} at the destination. Frames may be lost, duplicated
     * or reordered, so drop them when a connection is down or its queue is full. The array is never modified, and may
     * be passed for several destinations.
     */
    void send(int destinationSiteId, Channel channel, byte[] frame);

    /** Returns false while some channel to the site is known to have no connection, so that its frames are dropped. */
    default boolean isConnected(int siteId) {
        return true;
    }

    /** Returns whether the key of a site outside the configuration is older than that configuration, and so a removed site's. */
    default boolean hasRevokedKey(int siteId) {
        return false;
    }

    /** Announces the latest configuration in the log, whose sites must become reachable. It may not be stable yet. */
    void updateConfiguration(Configuration configuration);
}
