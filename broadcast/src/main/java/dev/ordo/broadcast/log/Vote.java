package dev.ordo.broadcast.log;

import dev.ordo.broadcast.wire.WireReader;
import dev.ordo.broadcast.wire.WireWriter;

/**
 * A site's durable election state.
 *
 * @param view the highest view number that the site has seen
 * @param candidateSiteId the site that it voted for in that view, or 0
 * @param isSuspect whether the disk may have lost writes, so that the site neither votes nor acks before it has rejoined
 */
public record Vote(long view, int candidateSiteId, boolean isSuspect) {
    /** The vote in a founding data directory. */
    public static final Vote FOUNDING = new Vote(0, 0, false);

    /** The vote of a site whose vote file is missing or unreadable. */
    public static final Vote LOST = new Vote(0, 0, true);

    private static final int FORMAT_VERSION = 1;

    /** Returns this vote for a disk that failed a checksum or is a restored copy. Persist it before any repair. */
    public Vote markSuspect() {
        return new Vote(view, candidateSiteId, true);
    }

    /** Returns whether a site that has stored {@code other} cannot store this vote afterwards. */
    public boolean precedes(Vote other) {
        return view < other.view || (view == other.view && candidateSiteId == 0 && other.candidateSiteId != 0);
    }

    /** Returns the versioned encoding. */
    public byte[] encode() {
        return new WireWriter(16)
                .writeByte(FORMAT_VERSION)
                .writeVarLong(view)
                .writeVarLong(candidateSiteId)
                .writeBoolean(isSuspect)
                .toByteArray();
    }

    /** Decodes the result of {@link #encode}, or throws {@link dev.ordo.broadcast.wire.WireFormatException}. */
    public static Vote decode(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        reader.expectVersion("vote", FORMAT_VERSION);
        return new Vote(reader.readVarLong(), reader.readSiteId(), reader.readBoolean());
    }
}
