package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.link.Network;
import dev.ordo.broadcast.log.DeliveryListener;
import dev.ordo.broadcast.log.LogStore;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.rejoin.ForkException;
import dev.ordo.broadcast.site.BroadcastStatus;
import java.util.ArrayDeque;
import java.util.List;

/** One run of a site: the production {@link Broadcast}, with simulated threads and I/O in place of the server's. */
final class SiteProcess implements Network, LogStore, DeliveryListener {
    final SimulatedSite site;
    final Broadcast broadcast;
    /** Null if the site started without an applied state. */
    final Application.Replica replica;

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final StateTransfer stateTransfer;
    private final long clockOffsetNanos;
    private final double clockRate;
    /** The steps of the unsynced writes. A crash keeps any prefix of them. */
    private final ArrayDeque<Runnable> unsyncedSteps = new ArrayDeque<>();

    private final ArrayDeque<Entry> unappliedEntries = new ArrayDeque<>();
    private final ArrayDeque<Runnable> pausedActions = new ArrayDeque<>();
    private long lastWriteId;
    private boolean isSyncing;
    private boolean isApplying;
    private long wakeUpNanos = Long.MAX_VALUE;
    private long pauseEndNanos;
    private long receiveQueueEndNanos;
    private long view;
    private long optimisticSeqno;
    private long uniformSeqno;
    private long durableSeqno;

    /** An applied state that is stored once the log is durable up to it, or null. */
    private Application.Checkpoint unflushedCheckpoint;

    private long appliedSeqno;

    SiteProcess(SimulatedCluster cluster, SimulatedSite site) {
        this.cluster = cluster;
        this.site = site;
        this.loop = cluster.loop;
        this.clockOffsetNanos = loop.random.nextLong(-1L << 60, 1L << 60);
        this.clockRate = site.clockRate;
        this.view = site.disk.vote.view();
        this.stateTransfer = new StateTransfer(cluster, this);
        this.broadcast = new Broadcast(
                site.id,
                site.settings == null ? cluster.options.settings() : site.settings,
                Vote.decode(site.disk.vote.encode()),
                site.disk.recover(cluster.getSeedConfiguration()),
                this,
                this,
                this,
                this::getClockNanos,
                loop.random.split());
        broadcast.setTakeoverTimeout(cluster.options.takeoverTimeoutNanos());
        if (cluster.checker.permitsTieBreakers) {
            broadcast.enableTieBreakers();
        }
        site.process = this;
        site.disk.incarnations.add(broadcast.getIncarnation());
        if (site.disk.hasUsableCheckpoint()) {
            appliedSeqno = site.disk.checkpoint.getOrderState().getSeqno();
            uniformSeqno = appliedSeqno;
            durableSeqno = appliedSeqno;
            optimisticSeqno = appliedSeqno;
            replica = cluster.application.startReplica(this, site.disk.checkpoint);
            schedule(drawCheckpointInterval(), this::flushCheckpoint);
        } else {
            replica = null;
        }
        schedule(0, () -> {});
    }

    boolean isAlive() {
        return site.process == this;
    }

    BroadcastStatus getStatus() {
        return broadcast.getStatus();
    }

    long getAppliedSeqno() {
        return appliedSeqno;
    }

    /** Returns whether the replica follows the order. */
    boolean hasState() {
        return replica != null && !stateTransfer.isStarted();
    }

    /** Returns the end of the latest pause that has held up an action. */
    long getPauseEndNanos() {
        return pauseEndNanos;
    }

    long getClockNanos() {
        return clockOffsetNanos + site.clockStepNanos + (long) (loop.getNowNanos() * clockRate);
    }

    /** Runs the action in this process after the delay, or after a pause, unless the process has died. */
    void schedule(long delayNanos, Runnable action) {
        loop.schedule(delayNanos, () -> execute(action));
    }

    /** Runs the action in this process now, or after a pause, unless the process has died. */
    void execute(Runnable action) {
        if (!isAlive()) {
            return;
        }
        pausedActions.addLast(action);
        if (pausedActions.size() == 1) {
            runActions();
        }
    }

    /** Ends the process. Of its unsynced writes, the given fraction reaches the disk. */
    void crash(double survivingFraction) {
        for (long count = Math.round(unsyncedSteps.size() * survivingFraction); count > 0; count--) {
            unsyncedSteps.removeFirst().run();
        }
        site.process = null;
    }

    @Override
    public boolean isConnected(int siteId) {
        return !cluster.network.isDialing(site.id, siteId);
    }

    @Override
    public void send(int destinationSiteId, Channel channel, byte[] frame) {
        if (frame.length > MAX_FRAME_BYTES || destinationSiteId == site.id) {
            throw new AssertionError("invalid frame: length=%d, siteId=%d".formatted(frame.length, destinationSiteId));
        }
        cluster.network.transmit(site.id, destinationSiteId, channel, frame, () -> {
            SiteProcess destination = cluster.findProcess(destinationSiteId);
            if (destination != null) {
                destination.receiveFrame(site.id, frame);
            }
        });
    }

    @Override
    public void updateConfiguration(Configuration configuration) {
        loop.trace("configuration", site.id, configuration);
    }

    @Override
    public void writeVote(long writeId, Vote vote) {
        loop.trace("vote", site.id, vote);
        view = vote.view();
        unsyncedSteps.addLast(() -> site.disk.vote = vote);
        startSync(writeId);
    }

    @Override
    public void appendEntries(long writeId, List<Entry> entries) {
        unsyncedSteps.addLast(() -> site.disk.truncate(entries.getFirst().seqno()));
        for (Entry entry : entries) {
            cluster.checker.recordAppended(site.id, entry);
            unsyncedSteps.addLast(() -> {
                site.disk.append(entry);
                cluster.checker.recordDurable(site.id, entry);
            });
        }
        startSync(writeId);
    }

    @Override
    public void resetLog(long writeId, OrderState base) {
        loop.trace("resetLog", site.id, base);
        unsyncedSteps.addLast(() -> site.disk.reset(base));
        startSync(writeId);
    }

    @Override
    public void readEntries(long readId, long firstSeqno, long lastSeqno, int maxBytes) {
        List<Entry> entries = site.disk.read(firstSeqno, lastSeqno, maxBytes);
        schedule(drawDiskDelay(), () -> broadcast.handleEntriesRead(readId, entries));
    }

    @Override
    public void deliverOptimistic(Entry entry) {
        if (entry.seqno() != ++optimisticSeqno) {
            throw new AssertionError("gap in optimistic delivery: siteId=%d, seqno=%d, expectedSeqno=%d"
                    .formatted(site.id, entry.seqno(), optimisticSeqno));
        }
        unappliedEntries.addLast(entry);
        replica.deliverOptimistic(entry);
    }

    @Override
    public void discardOptimistic(long firstSeqno) {
        if (firstSeqno <= uniformSeqno) {
            throw new AssertionError("discard of a final entry: siteId=%d, seqno=%d".formatted(site.id, firstSeqno));
        }
        for (; optimisticSeqno >= firstSeqno; optimisticSeqno--) {
            unappliedEntries.removeLast();
            replica.discardLast();
        }
    }

    @Override
    public void deliverUniform(long lastSeqno) {
        for (Entry entry : unappliedEntries) {
            if (entry.seqno() > uniformSeqno && entry.seqno() <= lastSeqno) {
                cluster.checker.recordDelivered(site.id, view, entry);
            }
        }
        uniformSeqno = lastSeqno;
        if (!isApplying) {
            isApplying = true;
            long stallNanos = Math.max(0, site.applyStalledUntilNanos - loop.getNowNanos());
            schedule(stallNanos + loop.random.nextLong(MILLISECOND / 10), this::applyEntries);
        }
    }

    @Override
    public void reportDurable(long lastSeqno) {
        if (lastSeqno > Math.min(uniformSeqno, site.disk.getLastSeqno())) {
            throw new AssertionError("DurablePrefix: siteId=%d, seqno=%d".formatted(site.id, lastSeqno));
        }
        durableSeqno = lastSeqno;
        if (unflushedCheckpoint != null) {
            schedule(0, this::storeCheckpoint);
        }
    }

    @Override
    public void requireStateTransfer(String reason, boolean hasLostEntries) {
        if (hasLostEntries) {
            cluster.checker.recordLossReport(site.id);
        }
        loop.trace("requireStateTransfer", site.id, reason);
        stateTransfer.request();
    }

    private void receiveFrame(int sourceSiteId, byte[] frame) {
        Runnable action = () -> broadcast.handleFrame(sourceSiteId, frame);
        receiveQueueEndNanos =
                Math.max(receiveQueueEndNanos, loop.getNowNanos()) + frame.length * site.receiveNanosPerByte;
        if (receiveQueueEndNanos == loop.getNowNanos()) {
            execute(action);
        } else {
            schedule(receiveQueueEndNanos - loop.getNowNanos(), action);
        }
    }

    private void runActions() {
        if (!isAlive()) {
            return;
        }
        if (loop.getNowNanos() < site.pausedUntilNanos) {
            pauseEndNanos = site.pausedUntilNanos;
            loop.schedule(site.pausedUntilNanos - loop.getNowNanos(), this::runActions);
            return;
        }
        while (isAlive() && !pausedActions.isEmpty()) {
            pausedActions.getFirst().run();
            pausedActions.removeFirst();
        }
        if (isAlive()) {
            try {
                scheduleWakeUp((long) Math.ceil(broadcast.flush() / clockRate) + 1);
            } catch (ForkException exception) {
                if (!site.hasForkedDisk) {
                    throw new AssertionError("NoFalseFork: siteId=" + site.id, exception);
                }
                cluster.kill(site.id);
                site.disk = new SimulatedDisk();
                site.hasForkedDisk = false;
                cluster.start(site.id);
            }
        }
    }

    private void scheduleWakeUp(long delayNanos) {
        long timeNanos = loop.getNowNanos() + delayNanos;
        if (timeNanos + 1000 < wakeUpNanos || wakeUpNanos <= loop.getNowNanos()) {
            wakeUpNanos = timeNanos;
            loop.schedule(delayNanos, () -> {
                if (wakeUpNanos == timeNanos) {
                    execute(() -> {});
                }
            });
        }
    }

    private void startSync(long writeId) {
        lastWriteId = writeId;
        if (isSyncing) {
            return;
        }
        isSyncing = true;
        int stepCount = unsyncedSteps.size();
        schedule(site.syncDelayNanos + drawDiskDelay(), () -> {
            for (int index = 0; index < stepCount; index++) {
                unsyncedSteps.removeFirst().run();
            }
            isSyncing = false;
            broadcast.handleWritesSynced(writeId);
            if (lastWriteId > writeId) {
                startSync(lastWriteId);
            }
        });
    }

    private long drawDiskDelay() {
        long maxNanos = cluster.options.maxDiskDelayNanos();
        return Math.max(0, site.diskStalledUntilNanos - loop.getNowNanos()) + loop.drawDuration(maxNanos / 5, maxNanos);
    }

    private void applyEntries() {
        isApplying = false;
        for (; appliedSeqno < uniformSeqno; appliedSeqno++) {
            unappliedEntries.removeFirst();
            replica.applyNext();
        }
        replica.publish();
        broadcast.handleApplied(appliedSeqno);
    }

    private long drawCheckpointInterval() {
        return loop.drawDuration(100 * MILLISECOND, 5000 * MILLISECOND);
    }

    /** Makes the applied state durable and trims the log, as the store's flush does. */
    private void flushCheckpoint() {
        if (!hasState()) {
            return;
        }
        if (loop.getNowNanos() >= site.diskStalledUntilNanos
                && appliedSeqno > site.disk.checkpoint.getOrderState().getSeqno()) {
            unflushedCheckpoint = replica.createCheckpoint();
            storeCheckpoint();
        }
        schedule(drawCheckpointInterval(), this::flushCheckpoint);
    }

    private void storeCheckpoint() {
        if (unflushedCheckpoint == null || !hasState()) {
            return;
        }
        long seqno = unflushedCheckpoint.getOrderState().getSeqno();
        if (seqno <= durableSeqno) {
            site.disk.checkpoint = unflushedCheckpoint;
            unflushedCheckpoint = null;
            site.disk.trim(seqno + 1 - cluster.options.retainedEntryCount());
            broadcast.handleLogTrimmed(site.disk.getFirstSeqno());
        }
    }
}
