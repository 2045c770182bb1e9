package dev.ordo.server.status;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a site is doing. Only an {@link #ACTIVE} site is ready for clients. */
public enum SiteState {
    /** It opens its files and reads its log. */
    STARTING,
    /** It copies all rows from another site. */
    STATE_TRANSFER,
    /** It catches up from a log, and waits for a majority to readmit it. */
    REJOINING,
    /** It serves reads and updates. */
    ACTIVE,
    /** It reaches a majority but has no lease, because it lags or no sequencer works. */
    CATCHING_UP,
    /** It does not reach a majority. */
    CUT_OFF,
    /** Its disk is full, stalled or failing. */
    DISK_FAILED,
    /** It shuts down, and waits for its clients' transactions. */
    DRAINING,
    /** It is no longer a member of the cluster. */
    REMOVED,
    /** The reporting site does not hear from it. */
    UNREACHABLE;

    /** Returns the name that operators see. */
    @JsonValue
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
