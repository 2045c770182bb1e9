package dev.ordo.recovery.verification;

import org.jspecify.annotations.Nullable;

/**
 * The progress of a site's {@link ContinuousVerifier} since the site started.
 *
 * @param matchedBytes the size of the rows on which it has agreed with a majority
 * @param passCount how often it has agreed on all rows
 * @param problem a difference or damage that no majority could resolve
 */
public record VerificationStatus(
        long matchedBytes, long passCount, @Nullable String problem) {}
