package dev.ordo.changestream.slot;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Lsns;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.snapshot.SharedSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** One session's commands on replication slots. They block for rounds of the order. */
public final class ReplicationSlots {
    public static final String PLUGIN_NAME = "pgoutput";

    private static final Pattern SLOT_NAME = Pattern.compile("[a-z0-9_]{1,63}");
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SlotServices site;
    private final ClientContext client;

    public ReplicationSlots(SlotServices site, ClientContext client) {
        this.site = site;
        this.client = client;
    }

    /** Throws 42501 unless the current role may use slots. */
    public void checkPrivilege(Catalog catalog) {
        client.checkRole(catalog);
        Role role = catalog.getRole(client.getRoleName());
        if (!role.isSuperuser() && !role.canReplicate()) {
            throw new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "must be superuser or replication role to use replication slots")
                    .withHint("An administrator can run ALTER ROLE ... REPLICATION.");
        }
    }

    /** Returns the site's latest state, which the caller closes. */
    public SharedSnapshot acquireSnapshot() {
        Snapshot snapshot = site.database().store.acquireSnapshot();
        try {
            site.confirmation().requireConfirmed(snapshot.getSeqno(), BlockingMode.BLOCKING);
        } catch (SqlException e) {
            snapshot.close();
            throw e;
        }
        return new SharedSnapshot(snapshot);
    }

    public Catalog loadCatalog(Snapshot snapshot) {
        return site.database().loadCatalog(snapshot, BlockingMode.BLOCKING);
    }

    /** Drops the slots of {@link StateMachine#getUnsafeSlotNames}. It runs on the scheduler. */
    public static void dropUnsafeSlots(SlotServices site) {
        if (site.database().stateMachine.getUnsafeSlotNames().isEmpty()
                || !site.lease().isCurrent()) {
            return;
        }
        try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
            for (SlotTable.Slot slot : SlotTable.read(snapshot).getSlots()) {
                if (site.database().stateMachine.getUnsafeSlotNames().contains(slot.name())) {
                    site.submitter().send(new Message.ChangeSlot(SlotAction.DROP, slot.name(), slot.ownerToken(), 0));
                }
            }
        }
    }

    /** Returns the position after the last transaction that this site has applied. */
    public long readEndPosition() {
        try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
            return StreamLog.readEndPosition(snapshot);
        }
    }

    public CompletableFuture<Void> createTimer(long delayNanos) {
        return Futures.createTimed(site.scheduler(), site.scheduler().getNanoTime() + delayNanos);
    }

    /** Creates a slot at the end of the stream. The caller releases the lease. */
    public SlotLease createSlot(String name, String pluginName, boolean isTemporary) {
        if (!SLOT_NAME.matcher(name).matches()) {
            throw new SqlException(
                    SqlState.INVALID_NAME,
                    "replication slot name \"%s\" is not 1 to 63 lower-case letters, digits and underscores"
                            .formatted(name));
        }
        if (!pluginName.equals(PLUGIN_NAME)) {
            throw SqlException.unsupported("the output plugin " + pluginName).withHint("Use " + PLUGIN_NAME + ".");
        }
        applyMessage(new Message.Barrier());
        long token = site.random().nextLong();
        try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
            if (site.database().stateMachine.getCapturedTables() == null) {
                new CapturedTables(loadCatalog(snapshot))
                        .checkDefinitionSize(snapshot, HeapSizeTable.findSmallestHeap(snapshot));
            }
            token = ReusedPositions.arePossible(snapshot) ? ReusedPositions.markToken(token) : token;
        }
        return startLease(
                new SlotLease(site, name, isTemporary, token),
                isTemporary ? SlotAction.CREATE_TEMPORARY : SlotAction.CREATE);
    }

    /** Takes a free slot for a stream from startPosition. The caller releases the lease. */
    public SlotLease acquireSlot(String name, long startPosition) {
        ReusedPositions.checkPosition(awaitFreeSlot(name, false), startPosition);
        if (site.database().stateMachine.getUnsafeSlotNames().contains(name)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "replication slot \"%s\" is being dropped after the recovery from a lost majority".formatted(name));
        }
        return startLease(new SlotLease(site, name, false, site.random().nextLong()), SlotAction.ACQUIRE);
    }

    /** As {@link #acquireSlot}, for the lease of this session's temporary slot. */
    public SlotLease acquireTemporarySlot(SlotLease lease, long startPosition) {
        if (!lease.hasStreamed) {
            try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
                ReusedPositions.checkPosition(lease.readSlot(snapshot), startPosition);
            }
            lease.hasStreamed = true;
        }
        return lease;
    }

    /** Confirms position, and returns once that is durable. */
    public void storePosition(SlotLease lease, long position) {
        lease.confirmPosition(position);
        applyMessage(lease.createMessage(SlotAction.RENEW));
    }

    public void dropSlot(String name, boolean waitsForConsumer) {
        awaitFreeSlot(name, waitsForConsumer);
        applyMessage(new Message.ChangeSlot(SlotAction.DROP, name, site.random().nextLong(), 0));
    }

    /** Confirms position for a free slot, and returns the slot's new position. */
    public long advanceSlot(String name, long position) {
        SlotTable.Slot slot = awaitFreeSlot(name, false);
        ReusedPositions.checkPosition(slot, position);
        long confirmedPosition = slot.confirmedPosition();
        if (position < confirmedPosition) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot advance replication slot to %s, minimum is %s"
                            .formatted(Lsns.format(position), Lsns.format(confirmedPosition)));
        }
        long token = site.random().nextLong();
        applyMessage(new Message.ChangeSlot(
                SlotAction.ADVANCE,
                name,
                ReusedPositions.isMarked(slot) ? ReusedPositions.markToken(token) : token,
                position));
        try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
            return SlotTable.read(snapshot).getSlot(name).confirmedPosition();
        }
    }

    /** Lets the stream of a slot pass the stops at DDL through position. */
    public void resumeSlot(String name, long position) {
        if (site.database().getClusterVersion() < ClusterVersion.RECORDED_COMMITS) {
            throw SqlException.unsupported("ordo_resume_slot before the upgrade is finalized");
        }
        applyMessage(new Message.ChangeSlot(SlotAction.RESUME, name, 0, position));
    }

    private SlotLease startLease(SlotLease lease, SlotAction action) {
        applyMessage(lease.createMessage(action));
        lease.scheduleRenewal();
        return lease;
    }

    /** Waits out the lease of a consumer whose site has failed. Without waitsForConsumer, a renewal ends the wait. */
    private SlotTable.Slot awaitFreeSlot(String name, boolean waitsForConsumer) {
        applyMessage(new Message.Barrier());
        long changeSeqno = site.database().stateMachine.getSlotChangeSeqno(name);
        long startNanos = site.scheduler().getNanoTime();
        long changeNanos = startNanos;
        while (true) {
            try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
                SlotTable.Slot slot = SlotTable.read(snapshot).getSlot(name);
                // The ordered time stands still while the median of the sites' last clocks does, so it cannot time a
                // lease alone.
                if (site.database().stateMachine.getSlotChangeSeqno(name) != changeSeqno) {
                    changeSeqno = site.database().stateMachine.getSlotChangeSeqno(name);
                    changeNanos = site.scheduler().getNanoTime();
                } else if (!slot.isTemporary()
                        && site.lease().isCurrent()
                        && site.scheduler().getNanoTime() - changeNanos
                                > TimeUnit.MILLISECONDS.toNanos(SlotTable.LEASE_MILLIS)) {
                    applyMessage(new Message.ChangeSlot(SlotAction.RELEASE, name, slot.ownerToken(), 0));
                    return slot;
                }
                boolean isRenewed =
                        changeNanos - startNanos > TimeUnit.MILLISECONDS.toNanos(SlotLease.RENEWAL_INTERVAL_MILLIS);
                if (!slot.isActive(ClusterRecord.read(snapshot, BlockingMode.BLOCKING)
                                .getOrderedTimeMillis())
                        || (!waitsForConsumer && (isRenewed || slot.isTemporary()))
                        || !site.lease().isCurrent()) {
                    return slot;
                }
            }
            client.checkInterrupted();
            createTimer(POLL_INTERVAL_NANOS).join();
        }
    }

    public void setRetention(long byteCount) {
        applyMessage(new Message.SetStreamRetention(byteCount));
    }

    private void applyMessage(Message message) {
        checkPrivilege(site.database().loadLatestCatalog(BlockingMode.BLOCKING));
        if (site.database().getClusterVersion() < ClusterVersion.REPLICATION_SLOTS) {
            throw SqlException.unsupported(
                    "a replication slot below cluster version " + ClusterVersion.REPLICATION_SLOTS);
        }
        if (isSafeToRepeat(message)) {
            Futures.getOutcome(site.submitter().submit(message).join());
        } else {
            site.changes().applyChange(message);
        }
    }

    /** Returns whether a consumer can start again at any site without knowing the outcome of message. */
    private static boolean isSafeToRepeat(Message message) {
        if (!(message instanceof Message.ChangeSlot change)) {
            return message instanceof Message.Barrier;
        }
        return switch (change.action()) {
            case ACQUIRE, RENEW, RELEASE, RESUME -> true;
            case CREATE, CREATE_TEMPORARY, ADVANCE, DROP -> false;
        };
    }
}
