package dev.ordo.broadcast.entry;

import java.util.ArrayList;
import java.util.List;

/** Operations on a set of site ids that is held in the bits of a {@code long}. */
public final class SiteSet {
    public static final long EMPTY = 0;

    private SiteSet() {}

    public static long of(int siteId) {
        return 1L << siteId;
    }

    public static boolean contains(long siteSet, int siteId) {
        return (siteSet & of(siteId)) != EMPTY;
    }

    /** Returns whether {@code siteSet} holds more than half of {@code voterSet}. */
    public static boolean isMajority(long siteSet, long voterSet) {
        return 2 * Long.bitCount(siteSet & voterSet) > Long.bitCount(voterSet);
    }

    public static List<Integer> toList(long siteSet) {
        List<Integer> siteIds = new ArrayList<>();
        for (long remaining = siteSet; remaining != EMPTY; remaining &= remaining - 1) {
            siteIds.add(Long.numberOfTrailingZeros(remaining));
        }
        return siteIds;
    }
}
