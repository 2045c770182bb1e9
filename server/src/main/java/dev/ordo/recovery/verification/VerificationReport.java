package dev.ordo.recovery.verification;

import java.util.List;

/** The result of {@code ordo_verify()}: each site's checksum of all rows at {@code seqno}. */
public record VerificationReport(long seqno, List<SiteResult> sites) {
    /** How a site's checksum compares with the others. */
    public enum Verdict {
        /** A majority of the voters has this checksum. */
        MATCH,
        /** A majority of independent voters has another checksum, so the site replaces its state. */
        DIFFERS,
        /** The site could not read its rows. It replaces its state if a majority matches. */
        DAMAGED,
        /** No checksum has a majority. No site changes its state. */
        NO_MAJORITY,
        /** The site is down, cut off or far behind. */
        NO_ANSWER
    }

    /** One site's result. The counts are 0 and the checksum is empty if it has none. */
    public record SiteResult(int siteId, Verdict verdict, long rowCount, long byteCount, String checksum) {}
}
