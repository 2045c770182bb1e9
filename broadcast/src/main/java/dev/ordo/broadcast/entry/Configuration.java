package dev.ordo.broadcast.entry;

import dev.ordo.broadcast.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The sites of the cluster. A quorum is a majority of the voters. As an entry, it replaces the previous configuration.
 *
 * @param version increases by one with each change
 * @param sites sorted by id
 */
public record Configuration(long version, List<Site> sites) implements Entry.Body {
    /** The highest site id. The lowest is 1. */
    public static final int MAX_SITE_ID = WireReader.MAX_SITE_ID;

    /**
     * One site.
     *
     * @param isVoter false for an added site, which the sequencer promotes once it has caught up and rejoined
     * @param descriptor the site's name and addresses, in a format of the caller's choice
     */
    public record Site(int id, boolean isVoter, String descriptor) {
        public Site {
            if (id < 1 || id > MAX_SITE_ID) {
                throw new IllegalArgumentException("site id=%d is not between 1 and %d".formatted(id, MAX_SITE_ID));
            }
        }
    }

    public Configuration {
        sites = sites.stream().sorted(Comparator.comparingInt(Site::id)).toList();
        if (sites.stream().mapToInt(Site::id).distinct().count() != sites.size()) {
            throw new IllegalArgumentException("site ids are not unique: sites=" + sites);
        }
        if (sites.stream().noneMatch(Site::isVoter)) {
            throw new IllegalArgumentException("a configuration needs at least one voter: sites=" + sites);
        }
    }

    /** Returns the site with this id. */
    public Optional<Site> findSite(int siteId) {
        return sites.stream().filter(site -> site.id() == siteId).findFirst();
    }

    /** Returns the next version, with a new site that does not vote yet, or with a new descriptor for a known site. */
    public Configuration putSite(int siteId, String descriptor) {
        return replaceSite(new Site(siteId, findSite(siteId).map(Site::isVoter).orElse(false), descriptor));
    }

    /** Returns the next version, without the site. */
    public Configuration removeSite(int siteId) {
        if (findSite(siteId).isEmpty()) {
            throw new IllegalArgumentException("site id=%d is not in the configuration".formatted(siteId));
        }
        return new Configuration(
                version + 1, sites.stream().filter(site -> site.id() != siteId).toList());
    }

    public Configuration replaceSite(Site replacement) {
        List<Site> nextSites = new ArrayList<>(sites);
        nextSites.removeIf(site -> site.id() == replacement.id());
        nextSites.add(replacement);
        return new Configuration(version + 1, nextSites);
    }

    /** Returns the voters as a {@link SiteSet}. */
    public long getVoterSet() {
        long voters = SiteSet.EMPTY;
        for (Site site : sites) {
            voters |= site.isVoter() ? SiteSet.of(site.id()) : SiteSet.EMPTY;
        }
        return voters;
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
