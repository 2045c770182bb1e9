package dev.ordo.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.engine.Engine;
import dev.ordo.engine.system.SiteFunction;
import dev.ordo.log.SegmentedLog;
import dev.ordo.recovery.api.AdminFunction;
import dev.ordo.recovery.api.MemberList;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.backup.BackupSchedule;
import dev.ordo.recovery.backup.LastBackupFile;
import dev.ordo.recovery.backup.OnlineBackup;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.SkippedEntries;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.recovery.files.ViewHistory;
import dev.ordo.recovery.startup.QuarantinedLog;
import dev.ordo.recovery.transfer.Donor;
import dev.ordo.recovery.transfer.Joiner;
import dev.ordo.recovery.transfer.TransferPacer;
import dev.ordo.recovery.transfer.TransferProgress;
import dev.ordo.recovery.transfer.TransferSettings;
import dev.ordo.recovery.verification.Command;
import dev.ordo.recovery.verification.ContinuousVerifier;
import dev.ordo.recovery.verification.StoreRepair;
import dev.ordo.recovery.verification.VerificationReport;
import dev.ordo.recovery.verification.VerificationStatus;
import dev.ordo.recovery.verification.Verifier;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The recovery services of one running site: both ends of state transfer, verification, backup and membership. */
public final class Recovery implements AutoCloseable {

    private static final ObjectMapper JSON = new ObjectMapper();

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final SiteConfiguration configuration;
    private final RocksStore store;
    private final BulkTransport transport;
    private final RecoveryHost host;
    private final StoreDirectories directories;
    private final TransferSettings transferSettings;
    private final ViewHistory views;
    private final Joiner joiner;
    private final Verifier verifier;
    private final MembershipAdministration membership;
    private final StoreRepair repair;
    private final Thread timerThread =
            Thread.ofPlatform().name("ordo-recovery-timer").daemon().unstarted(this::runTimers);
    private final Donor donor;
    private final ContinuousVerifier continuousVerifier;
    private final Optional<BackupSchedule> backupSchedule;
    private volatile @Nullable Engine engine;

    public Recovery(
            SiteConfiguration configuration,
            RocksStore store,
            BulkTransport transport,
            RecoveryHost host,
            PendingMarker pendingMarker)
            throws IOException {
        this.configuration = configuration;
        this.store = store;
        this.transport = transport;
        this.host = host;
        this.directories = new StoreDirectories(configuration.getDataDirectory());
        this.transferSettings = TransferSettings.createDefault(configuration.get(Setting.TRANSFER_RATE));
        this.views = ViewHistory.readFrom(directories.getStore(), configuration.getClusterId());
        this.joiner = new Joiner(
                host,
                transport,
                directories,
                transferSettings,
                directory -> Files.getFileStore(directory).getUsableSpace());
        this.repair = new StoreRepair(
                configuration.getSiteId(),
                host,
                directories,
                pendingMarker,
                transport,
                transferSettings,
                this::submitCommand,
                () -> Objects.requireNonNull(engine).stopServing());
        this.donor = new Donor(new DonorSource(), directories.getCheckpoints(), transferSettings);
        this.verifier = new Verifier(configuration.getSiteId(), Command.TIMEOUT, repair);
        this.continuousVerifier = new ContinuousVerifier(
                configuration,
                store,
                repair,
                () -> Objects.requireNonNull(engine).isCurrent(),
                host::getBroadcastStatus);
        this.membership = new MembershipAdministration(
                host,
                transport,
                donor.recoveryConsent,
                () -> Objects.requireNonNull(engine).getClusterVersion(),
                () -> {
                    try (Snapshot snapshot = store.acquireSnapshot()) {
                        return StoredOrderState.readState(snapshot).getConfiguration();
                    }
                });
        this.backupSchedule = configuration
                .get(Setting.BACKUP_INTERVAL)
                .map(interval -> new BackupSchedule(configuration, interval, directory -> {
                    awaitCheckpointSeqno(orderCommand(new Command.Barrier()));
                    store.createCheckpoint(directory);
                }));
    }

    /** Returns the SQL functions for administrators. Each blocks its caller until it is done, and returns text. */
    public List<SiteFunction> getAdminFunctions() {
        return AdminFunction.defineFunctions(this::callFunction);
    }

    /** Returns the server of this site's checkpoints. */
    public BulkTransport.Handler getDonor() {
        return donor;
    }

    /** Returns how much log beyond {@code log.retention} a replica needs that copies, or has just copied, from this site. */
    public long getExtraLogBytes() {
        return donor.replicaLogRetention.getExtraBytes();
    }

    private String callFunction(AdminFunction function, Object[] arguments, Runnable interruptionCheck)
            throws IOException, InterruptedException {
        return switch (function) {
            case VERIFY -> JSON.writeValueAsString(verifySites());
            case BACKUP -> JSON.writeValueAsString(createBackup((String) arguments[0], false, interruptionCheck));
            case BACKUP_STALE -> JSON.writeValueAsString(createBackup((String) arguments[0], true, interruptionCheck));
            case ADD_SITE -> membership.addSite(((Number) arguments[0]).intValue(), (String) arguments[1]);
            case REPLACE_SITE -> membership.replaceSite(((Number) arguments[0]).intValue(), (String) arguments[1]);
            case REMOVE_SITE -> membership.removeSite(((Number) arguments[0]).intValue());
            case PROMOTE_STANDBY -> membership.promoteStandby(((Number) arguments[0]).intValue());
            case SET_SITE_REGION -> membership.setRegion(((Number) arguments[0]).intValue(), (String) arguments[1]);
            case RECOVER_MAJORITY -> membership.recoverMajority((Boolean) arguments[0]);
            case LIST_UNREACHABLE_SITES -> membership.listUnreachableSites();
            case LIST_MEMBERS -> JSON.writeValueAsString(listMembers());
        };
    }

    private MemberList listMembers() throws InterruptedException {
        orderCommand(new Command.Barrier());
        try (Snapshot snapshot = store.acquireSnapshot()) {
            Map<Integer, String> addresses = new TreeMap<>();
            StoredOrderState.readState(snapshot)
                    .getConfiguration()
                    .sites()
                    .forEach(site -> addresses.put(site.id(), site.descriptor()));
            return new MemberList(
                    configuration.getClusterId(),
                    addresses,
                    ReplicaTable.readAll(snapshot).stream()
                            .filter(ReplicaTable.Row::isMember)
                            .map(ReplicaTable.Row::id)
                            .toList());
        }
    }

    /** Begins to serve checkpoints and to take part in verifications. Call it before the first entry is applied. */
    public void start(Engine siteEngine) {
        engine = siteEngine;
        siteEngine.setCommandListener((originId, command, snapshot) -> {
            verifier.handleCommand(originId, command, snapshot);
            continuousVerifier.handleCommand(originId, command, snapshot);
        });
        continuousVerifier.start();
        transport.setBulkHandler(donor);
        timerThread.start();
        backupSchedule.ifPresent(BackupSchedule::start);
    }

    /** Call it before the log is written. */
    public void recoverViews(SegmentedLog log) {
        OrderState state = StoredOrderState.findPublishedState(store);
        if (state != null) {
            views.recoverFromLog(log, state);
        }
    }

    /** Records published entries, without I/O. */
    public void recordApplied(List<Entry> entries) {
        views.recordApplied(entries);
    }

    private void runTimers() {
        try {
            while (true) {
                Thread.sleep(TransferPacer.INTERVAL);
                donor.adjustRate(host.takeCommitLatencyNanos());
                views.saveChanges(directories.getStore());
                PasswordReset.applyPendingRequest(configuration, Objects.requireNonNull(engine));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Starts copying a checkpoint, or switches a running copy to a newer one. Does not wait for the copy. */
    public void requireStateTransfer(String reason, boolean hasLostEntries) {
        if (hasLostEntries) {
            new QuarantinedLog(directories).saveEntries(store::getFlushedSeqno);
            repair.quarantineStore("acknowledged commits may be lost: " + reason);
        }
        joiner.requireTransfer(reason);
    }

    /** Has a verification decide on this site's state, whose digest at {@code seqno} differs from that of most sites. */
    public void handleDigestMismatch(long seqno) {
        repair.handleDigestMismatch(seqno, () -> verifier.hasRoundAfter(seqno));
    }

    /** Returns the progress of this site's state transfer, or why its state is in doubt, or null. */
    public @Nullable String describeCondition() {
        TransferProgress progress = joiner.getProgress();
        return progress == null ? repair.getDigestMismatch() : progress.format();
    }

    public VerificationStatus getVerificationStatus() {
        return continuousVerifier.getStatus();
    }

    private VerificationReport verifySites() throws InterruptedException {
        return verifier.awaitReport(orderCommand(new Command.StartVerification()));
    }

    /** A stale backup needs no majority, and has the commits that this site has applied. */
    private Backup.Summary createBackup(String name, boolean isStale, Runnable interruptionCheck)
            throws IOException, InterruptedException {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,99}")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a backup's name is 1 to 100 letters, digits, '_', '.' or '-', and starts with a letter or digit;"
                            + " the setting backup.directory says where it is written");
        }
        awaitCheckpointSeqno(isStale ? store.getPublishedSeqno() : orderCommand(new Command.Barrier()));
        Path directory = configuration
                .getFile()
                .resolveSibling(configuration.get(Setting.BACKUP_DIRECTORY))
                .resolve(name);
        Backup.Summary backup = OnlineBackup.createBackup(
                        store::createCheckpoint, directories.getCheckpoints(), directory, interruptionCheck)
                .getSummary();
        LastBackupFile.recordBackup(directories.dataDirectory(), backup);
        return backup;
    }

    private void awaitCheckpointSeqno(long seqno) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + Command.TIMEOUT.toNanos();
        while (store.getCheckpointSeqno() < seqno) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(
                        "the store did not reach seqno=%d within %d s".formatted(seqno, Command.TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the seqno of {@code command}, once this site has applied it. */
    private long orderCommand(Command command) throws InterruptedException {
        try {
            return submitCommand(command).get(Command.TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw e.getCause() instanceof SqlException refusal
                    ? refusal
                    : new SqlException(SqlState.CANNOT_CONNECT_NOW, "this site is not current; use another site");
        }
    }

    private CompletableFuture<Long> submitCommand(Command command) {
        return Objects.requireNonNull(engine).submitCommand(command.encode());
    }

    @Override
    public void close() {
        timerThread.interrupt();
        Uninterruptibles.joinUninterruptibly(timerThread);
        views.saveChanges(directories.getStore());
        backupSchedule.ifPresent(BackupSchedule::close);
        joiner.close();
        verifier.close();
        continuousVerifier.close();
        repair.close();
    }

    private final class DonorSource implements Donor.Source {
        @Override
        public @Nullable String findRefusalReason(int joinerId, boolean isNewTransfer) {
            BroadcastStatus status = host.getBroadcastStatus();
            // A certificate stays valid after its site's removal, so the configuration decides.
            // A replica's membership is checked before its channel reaches the donor.
            if (!ReplicaTable.isReplicaId(joinerId)
                    && status.configuration().findSite(joinerId).isEmpty()) {
                return "site %d is not in its configuration".formatted(joinerId);
            }
            // Its rows are outdated, or of a history that a forced recovery has discarded.
            if (status.participation() == BroadcastStatus.Participation.REMOVED) {
                return "it is removed from the cluster";
            }
            if (repair.isStoreSuspect() || status.participation() == BroadcastStatus.Participation.STATE_TRANSFER) {
                return "its own state is being replaced";
            }
            // A missing lease alone is no reason: the order may be stalled until this very joiner has a state.
            boolean isBehind =
                    !Objects.requireNonNull(engine).isCurrent() && status.appliedSeqno() < status.clusterStableSeqno();
            return isNewTransfer && isBehind ? "it is catching up" : null;
        }

        @Override
        public OptionalLong findMaxBytesPerSecond(int joinerId) {
            return host.getBroadcastStatus().isInOwnRegion(joinerId)
                    ? OptionalLong.of(configuration.get(Setting.REGION_TRANSFER_RATE))
                    : OptionalLong.empty();
        }

        @Override
        public void startVerification() { // The requester repeats its request until it sees the command.
            var _ = submitCommand(new Command.StartVerification());
        }

        @Override
        public OrderState createCheckpoint(Path directory) throws IOException {
            store.createCheckpoint(directory);
            Lineage.writeOrigin(directory, repair.getLineageSiteId());
            views.writeTo(directory);
            OrderState state = StoredOrderState.readState(directory);
            // The log has that entry with its messages, and the joiner has no record of the skip.
            if (new SkippedEntries(directories.dataDirectory()).hasEntryAfter(state)) {
                throw new StorageException(
                        "its checkpoint at seqno=%d precedes a skipped entry".formatted(state.getSeqno()));
            }
            return state;
        }
    }
}
