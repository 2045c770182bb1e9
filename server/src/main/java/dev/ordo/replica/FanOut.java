package dev.ordo.replica;

import com.google.common.hash.Hashing;
import dev.ordo.server.config.SiteAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the replicas that one upstream feeds, so that they form a tree. It keeps the lowest ids, and a replica is sent
 * only to a lower id, which rules out a cycle. Thread-safe.
 */
final class FanOut {
    private static final int MAX_FOLLOWER_COUNT = 2;

    private final int localId;
    private final List<SiteAddress> followers = new ArrayList<>();

    FanOut(int localId) {
        this.localId = localId;
    }

    synchronized void addFollower(SiteAddress follower) {
        followers.add(follower);
    }

    synchronized void removeFollower(SiteAddress follower) {
        followers.remove(follower);
    }

    /** Returns the replica that followerId should follow instead, or null if it stays. */
    synchronized @Nullable SiteAddress findRedirect(int followerId) {
        List<SiteAddress> kept = followers.stream()
                .filter(other -> other.id() < followerId)
                .distinct()
                .sorted(Comparator.comparingInt(SiteAddress::id))
                .limit(MAX_FOLLOWER_COUNT)
                .toList();
        int hash = Hashing.murmur3_32_fixed(localId).hashInt(followerId).asInt();
        return kept.size() < MAX_FOLLOWER_COUNT ? null : kept.get(Math.floorMod(hash, kept.size()));
    }
}
