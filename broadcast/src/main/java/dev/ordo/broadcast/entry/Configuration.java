package dev.ordo.broadcast.entry;

import dev.ordo.broadcast.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sites of the cluster. A quorum is a majority of the voters. As an entry, it replaces the previous configuration.
 *
 * @param version increases by one with each change
 * @param sites sorted by id
 * @param takeover the move of a vote that has begun, and that any sequencer finishes
 */
public record Configuration(
        long version, List<Site> sites, @Nullable Takeover takeover) implements Entry.Body {
    /** The highest site id. The lowest is 1. */
    public static final int MAX_SITE_ID = WireReader.MAX_SITE_ID;

    /**
     * One site.
     *
     * @param isVoter false for an added site, which the sequencer promotes once it has caught up and rejoined
     * @param descriptor the site's name and addresses, in a format of the caller's choice
     * @param region empty if the site has none
     * @param isStandby whether it stays without a vote until it takes over that of another site of its region
     */
    public record Site(int id, boolean isVoter, String descriptor, String region, boolean isStandby) {
        public Site {
            if (isStandby && (isVoter || region.isEmpty())) {
                throw new IllegalArgumentException("standby id=%d needs a region, and must not vote".formatted(id));
            }
            if (id < 1 || id > MAX_SITE_ID) {
                throw new IllegalArgumentException("site id=%d is not between 1 and %d".formatted(id, MAX_SITE_ID));
            }
        }

        public Site(int id, boolean isVoter, String descriptor) {
            this(id, isVoter, descriptor, "", false);
        }

        public Site asVoter() {
            return new Site(id, true, descriptor, region, false);
        }

        public Site asStandby() {
            return new Site(id, false, descriptor, region, true);
        }

        public Site withRegion(String nextRegion) {
            return new Site(id, isVoter, descriptor, nextRegion, isStandby);
        }

        public boolean sharesRegionWith(Site other) {
            return !region.isEmpty() && region.equals(other.region);
        }
    }

    /** The intent that the standby successorId becomes a voter, and the voter predecessorId a standby. */
    public record Takeover(int predecessorId, int successorId) {}

    public Configuration {
        sites = sites.stream().sorted(Comparator.comparingInt(Site::id)).toList();
        if (sites.stream().mapToInt(Site::id).distinct().count() != sites.size()) {
            throw new IllegalArgumentException("site ids are not unique: sites=" + sites);
        }
        if (sites.stream().noneMatch(Site::isVoter)) {
            throw new IllegalArgumentException("a configuration needs at least one voter: sites=" + sites);
        }
        if (takeover != null
                && sites.stream()
                                .filter(site ->
                                        site.id() == takeover.predecessorId() || site.id() == takeover.successorId())
                                .filter(site -> !site.region().isEmpty())
                                .count()
                        != 2) {
            throw new IllegalArgumentException(
                    "takeover=%s needs two sites with regions: sites=%s".formatted(takeover, sites));
        }
    }

    public Configuration(long version, List<Site> sites) {
        this(version, sites, null);
    }

    /** Returns the site with this id. */
    public Optional<Site> findSite(int siteId) {
        return sites.stream().filter(site -> site.id() == siteId).findFirst();
    }

    /** Returns the next version, with a new site that does not vote yet, or with a new descriptor for a known site. */
    public Configuration putSite(int siteId, String descriptor) {
        return replaceSite(findSite(siteId)
                .map(known -> new Site(siteId, known.isVoter(), descriptor, known.region(), known.isStandby()))
                .orElseGet(() -> new Site(siteId, false, descriptor)));
    }

    /** Returns the next version, without the site. */
    public Configuration removeSite(int siteId) {
        if (findSite(siteId).isEmpty()) {
            throw new IllegalArgumentException("site id=%d is not in the configuration".formatted(siteId));
        }
        boolean endsTakeover =
                takeover != null && (takeover.predecessorId() == siteId || takeover.successorId() == siteId);
        return new Configuration(
                version + 1,
                sites.stream().filter(site -> site.id() != siteId).toList(),
                endsTakeover ? null : takeover);
    }

    public Configuration replaceSite(Site replacement) {
        List<Site> nextSites = new ArrayList<>(sites);
        nextSites.removeIf(site -> site.id() == replacement.id());
        nextSites.add(replacement);
        return new Configuration(version + 1, nextSites, takeover);
    }

    /** Returns the next version, which records the intent of a takeover and changes no vote yet. */
    public Configuration beginTakeover(int predecessorId, int successorId) {
        return new Configuration(version + 1, sites, new Takeover(predecessorId, successorId));
    }

    /** Returns the next version, with replacement and without a takeover. */
    public Configuration endTakeover(Site replacement) {
        return new Configuration(version + 1, replaceSite(replacement).sites());
    }

    /** Returns the other sites of the region of site. */
    public List<Site> listRegionPeers(Site site) {
        return sites.stream()
                .filter(other -> other.id() != site.id() && other.sharesRegionWith(site))
                .toList();
    }

    /** Returns the voters as a {@link SiteSet}. */
    public long getVoterSet() {
        long voters = SiteSet.EMPTY;
        for (Site site : sites) {
            voters |= site.isVoter() ? SiteSet.of(site.id()) : SiteSet.EMPTY;
        }
        return voters;
    }

    /**
     * Returns the voters besides the two of a takeover, while both of those vote and the voters are an even number. Otherwise it
     * returns none. Half of all voters, taken from these, are a majority both before and after the takeover.
     */
    public long getTieBreakerSet() {
        long voters = getVoterSet();
        long pair = takeover == null
                ? SiteSet.EMPTY
                : voters & (SiteSet.of(takeover.predecessorId()) | SiteSet.of(takeover.successorId()));
        return Long.bitCount(pair) == 2 && Long.bitCount(voters) % 2 == 0 ? voters & ~pair : SiteSet.EMPTY;
    }

    /** Returns all sites as a {@link SiteSet}. */
    public long getSiteSet() {
        long siteSet = SiteSet.EMPTY;
        for (Site site : sites) {
            siteSet |= SiteSet.of(site.id());
        }
        return siteSet;
    }
}
