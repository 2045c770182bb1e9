package dev.ordo.server;

import dev.ordo.archive.ArchiveStatus;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.pgwire.PgServer;
import dev.ordo.recovery.verification.VerificationStatus;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.transport.Transport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running site or replica, as its {@link SiteServer} sees it. */
interface Node {
    SiteStatus getStatus();

    List<HotRow> getHotRows();

    Transport getTransport();

    PgServer getClientListener();

    /** Returns null unless the node archives. */
    @Nullable
    ArchiveStatus getArchiveStatus();

    VerificationStatus getVerificationStatus();

    /** Describes a thread that has made no progress for {@code timeout}, or returns null. */
    @Nullable
    String findStall(Duration timeout);

    /** Makes the node report a failed disk until it is closed. */
    void markStoreFailed(String reason);

    /** Prepares a shutdown, and waits up to {@code timeout} for open transactions. */
    void drain(Duration timeout);

    /** Returns the indexes that an upgrade has yet to rebuild. */
    List<String> listOutdatedIndexNames();
}
