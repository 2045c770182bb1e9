package dev.ordo.server;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.engine.Engine;
import dev.ordo.log.StateFile;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.Store;
import dev.ordo.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a peer's key is that of a removed site or replica. Thread-safe.
 *
 * <p>A site outside the known configuration was either removed, or added in this process's absence. The second kind got its
 * certificate after that configuration was current, and the first kind before. So a file records such a time.
 */
final class KeyRevocation implements AutoCloseable {
    static final String FILE_NAME = "confirmed-sites";
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyRevocation.class);
    private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);

    /** Covers a lease, a certificate's precision of one second, and synchronized clocks. */
    private static final Duration TIME_TOLERANCE = Duration.ofSeconds(3);

    private static final long ALL_SITES = -1;

    /** That the configuration with version, in the generation of a view, was the cluster's latest at time. It trusts siteSet. */
    private record Confirmation(long version, long generation, long siteSet, Instant time) {}

    private record ForcedRecovery(long generation, long siteSet, long voterSet) {
        /** The other survivors get their votes after the forced configuration. Any other change makes siteSet match no configuration. */
        ForcedRecovery applyConfiguration(Configuration members) {
            boolean isPromotion =
                    members.getSiteSet() == siteSet && (members.getVoterSet() & ~voterSet) != SiteSet.EMPTY;
            return new ForcedRecovery(
                    generation,
                    siteSet == SiteSet.EMPTY || isPromotion ? members.getSiteSet() : ALL_SITES,
                    members.getVoterSet());
        }
    }

    private final Path file;
    private final boolean isReplica;
    private final Store store;
    private final Transport transport;
    private final SystemScheduler scheduler;
    private volatile @Nullable Confirmation confirmation;
    private volatile long memberSet;
    private volatile Set<Integer> removedReplicaIds = Set.of();

    /** A new configuration is confirmed again until then, to cover a certificate that is younger than the tolerance. */
    private Instant finalConfirmationTime = Instant.MIN;

    private boolean isRecorded = true;

    /** The last forced recovery that this run of a replica has received. Its sites are empty until its configuration follows. */
    private volatile ForcedRecovery forcedRecovery = new ForcedRecovery(0, ALL_SITES, SiteSet.EMPTY);

    /** Also makes transport refuse the bulk channels of revoked keys. */
    KeyRevocation(Path directory, boolean isReplica, Store store, Transport transport, SiteThreads threads) {
        this.file = directory.resolve(FILE_NAME);
        this.isReplica = isReplica;
        this.store = store;
        this.transport = transport;
        this.confirmation = readConfirmation(file);
        this.scheduler = new SystemScheduler("key-revocation", threads);
        readStore(() -> false);
        transport.setRevocationTest(this::hasRevokedKey);
    }

    /** Starts to record each configuration that the store has while hasLease holds. */
    void start(BooleanSupplier hasLease) {
        scheduler.schedule(
                () -> {
                    readStore(hasLease);
                    start(hasLease);
                },
                UPDATE_INTERVAL.toNanos());
    }

    /** Sets the latest known configuration, whose sites are never revoked. */
    void setMembers(Configuration members) {
        memberSet = members.getSiteSet();
    }

    /** Takes each entry that a replica receives, from one thread at a time. */
    void receiveEntry(Entry entry) {
        long generation = LogPosition.getGeneration(entry.view());
        if (generation != LogPosition.getGeneration(entry.getPreviousView())) {
            forcedRecovery = new ForcedRecovery(generation, SiteSet.EMPTY, SiteSet.EMPTY);
        } else if (entry.body() instanceof Configuration members) {
            setMembers(members);
            ForcedRecovery previous = forcedRecovery;
            forcedRecovery = previous.applyConfiguration(members);
        }
    }

    boolean hasRevokedKey(int peerId) {
        if (peerId > Configuration.MAX_SITE_ID) {
            return removedReplicaIds.contains(peerId);
        }
        Confirmation confirmed = confirmation;
        return confirmed != null
                && !SiteSet.contains(memberSet | confirmed.siteSet(), peerId)
                && transport
                        .findOldestIssueTime(peerId)
                        .map(issueTime -> issueTime.isBefore(confirmed.time().minus(TIME_TOLERANCE)))
                        .orElse(true);
    }

    /** A replica has to follow a second forced recovery, at any site that the first has dropped. A change of the members ends that. */
    private long selectTrustedSites(Configuration members, long generation) {
        return isReplica && generation > 0 && mayBeForced(members, generation) ? ALL_SITES : members.getSiteSet();
    }

    private boolean mayBeForced(Configuration members, long generation) {
        Confirmation confirmed = confirmation;
        ForcedRecovery recovery = forcedRecovery;
        if (confirmed != null && confirmed.generation() == generation) {
            return confirmed.version() == members.version() && confirmed.siteSet() == ALL_SITES;
        } else if (recovery.generation() == generation) {
            return recovery.siteSet() == members.getSiteSet();
        }
        // The replica has copied its rows. Each recovery raises the version by one, and adds no site.
        return confirmed == null
                ? members.version() <= generation
                : (members.getSiteSet() & ~confirmed.siteSet()) == SiteSet.EMPTY;
    }

    private void confirmConfiguration(Configuration members, long generation, Instant now) {
        Confirmation confirmed = confirmation;
        long siteSet = selectTrustedSites(members, generation);
        if (confirmed == null
                || confirmed.version() != members.version()
                || confirmed.generation() != generation
                || confirmed.siteSet() != siteSet) {
            finalConfirmationTime = now.plus(TIME_TOLERANCE);
        } else if (isRecorded && confirmed.time().isAfter(finalConfirmationTime)) {
            return;
        }
        confirmation = new Confirmation(members.version(), generation, siteSet, now);
        try {
            StateFile.writePortable(
                    file,
                    ByteBuffer.allocate(4 * Long.BYTES)
                            .putLong(members.version())
                            .putLong(generation)
                            .putLong(siteSet)
                            .putLong(now.toEpochMilli())
                            .array());
            isRecorded = true;
        } catch (IOException exception) {
            if (isRecorded) {
                LOGGER.warn("Cannot record the sites in file={}: {}", file, exception.toString());
            }
            isRecorded = false;
        }
    }

    private void readStore(BooleanSupplier hasLease) {
        Instant now = Instant.now();
        boolean isCurrent = hasLease.getAsBoolean();
        try (Snapshot snapshot = store.acquireSnapshot()) {
            removedReplicaIds = ReplicaTable.readAll(snapshot).stream()
                    .filter(row -> !row.isMember())
                    .map(ReplicaTable.Row::id)
                    .collect(Collectors.toUnmodifiableSet());
            OrderState state = isCurrent ? Engine.readOrderState(snapshot) : null;
            // No removal precedes the founding configuration.
            if (state != null && state.getConfiguration().version() > 0) {
                confirmConfiguration(state.getConfiguration(), LogPosition.getGeneration(state.getView()), now);
            }
        } catch (StorageException | SnapshotExpiredException exception) {
            LOGGER.debug("Cannot read the members: {}", exception.toString());
        }
    }

    private static @Nullable Confirmation readConfirmation(Path file) {
        try {
            ByteBuffer content = ByteBuffer.wrap(StateFile.read(file).bytes());
            return new Confirmation(
                    content.getLong(), content.getLong(), content.getLong(), Instant.ofEpochMilli(content.getLong()));
        } catch (IOException _) {
            return null;
        }
    }

    @Override
    public void close() {
        scheduler.close();
    }
}
