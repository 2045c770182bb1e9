package dev.ordo.archive;

import org.jspecify.annotations.Nullable;

/**
 * The state of a site's {@link Archiver}.
 *
 * @param archivedSeqno the last durable entry, or 0 if the archive is incomplete or has none from this run
 * @param firstSeqno where the archive starts, or 0 until that is known
 * @param lastMissingSeqno the end of the last gap that this site has left, or 0
 * @param failure why entries do not reach the archive at present
 */
public record ArchiveStatus(
        long archivedSeqno,
        long firstSeqno,
        long lastMissingSeqno,
        @Nullable String failure) {}
