package dev.ordo.server.status;

import org.jspecify.annotations.Nullable;

/**
 * What a site tells its peers about itself, once a second. The rates cover that second.
 *
 * @param detail the disk error, or the progress of a state transfer
 * @param statementsPerSecond the statements of this site's clients
 * @param clientCommitsPerSecond the updates that this site's clients committed, replayed ones included
 * @param clientAbortsPerSecond their answers with 40001
 * @param commitP99Millis from the start of the request that commits an update to its outcome
 * @param release null for 0.1.0, which does not report it
 */
public record SiteReport(
        SiteState state,
        @Nullable String detail,
        long connectionCount,
        double statementsPerSecond,
        double clientCommitsPerSecond,
        double clientReplaysPerSecond,
        double clientAbortsPerSecond,
        double commitP50Millis,
        double commitP99Millis,
        @Nullable String release) {}
