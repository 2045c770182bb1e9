package dev.ordo.server.status;

import org.jspecify.annotations.Nullable;

/**
 * What a site tells its peers about itself, once a second. The rates cover that second.
 *
 * @param detail the disk error, or the progress of a state transfer
 * @param statementsPerSecond the statements of this site's clients
 * @param commitsPerSecond the transactions of all sites that this site committed, replayed ones included
 * @param commitP99Millis from the submission of a batch of this site to its publication here
 */
public record SiteReport(
        SiteState state,
        @Nullable String detail,
        long connectionCount,
        double statementsPerSecond,
        double commitsPerSecond,
        double replaysPerSecond,
        double abortsPerSecond,
        double commitP50Millis,
        double commitP99Millis) {}
