package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.message.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Injects random faults. Each run enables a random subset of the kinds, at its own pace, and aims half of them at the
 * sequencer. It stays within the fault model: a majority of the voters always keeps its disk.
 */
final class FaultInjector {
    private enum Fault {
        CRASH,
        CRASH_DURING_ELECTION,
        TOTAL_OUTAGE,
        CLEAN_SHUTDOWN,
        PAUSE,
        DISK_STALL,
        APPLY_STALL,
        DISK_LOSS,
        ISOLATION,
        PARTITION,
        LINK_CUTS,
        CHANNEL_CUT,
        CONNECTION_RESETS,
        RECONFIGURATION
    }

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final long meanIntervalNanos;
    private final long maxDurationNanos;
    /** An earlier image of each site's disk. */
    private final Map<Integer, SimulatedDisk> diskImages = new HashMap<>();

    private boolean isStopped;

    FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.loop = cluster.loop;
        for (Fault fault : Fault.values()) {
            if (loop.drawChance(0.45) || (fault == Fault.RECONFIGURATION && enabledFaults.isEmpty())) {
                enabledFaults.add(fault);
            }
        }
        meanIntervalNanos = loop.drawDuration(150 * MILLISECOND, 1500 * MILLISECOND);
        maxDurationNanos = loop.drawDuration(600 * MILLISECOND, 5 * SECOND);
        SimulatedNetwork network = cluster.network;
        network.lossProbability = drawProbability(0.3);
        network.duplicationProbability = drawProbability(0.2);
        network.reorderProbability = drawProbability(0.3);
        network.retransmissionProbability = drawProbability(0.02);
        loop.trace("faults", enabledFaults, network.lossProbability, network.reorderProbability);
    }

    void start() {
        loop.schedule(loop.random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isStopped) {
                inject(enabledFaults.get(loop.random.nextInt(enabledFaults.size())), drawTargetSite());
                start();
            }
        });
    }

    /** Ends all faults, and starts the sites that are down. */
    void stop() {
        loop.trace("heal");
        isStopped = true;
        SimulatedNetwork network = cluster.network;
        network.lossProbability = 0;
        network.duplicationProbability = 0;
        network.reorderProbability = 0;
        network.retransmissionProbability = 0;
        network.restoreAll();
        cluster.startAll();
        for (SiteProcess process : cluster.getProcesses()) {
            // A proposal of the current version replaces a pending one, and changes nothing.
            process.execute(() -> process.broadcast.proposeConfiguration(cluster.checker.getConfiguration()));
        }
    }

    /** Lets a random site ask for the promotion of a random standby. */
    void requestTakeover() {
        SiteProcess proposer = drawSite().process;
        Configuration configuration = cluster.checker.getConfiguration();
        List<Configuration> proposals = configuration.sites().stream()
                .filter(Configuration.Site::isStandby)
                .flatMap(standby -> configuration.listRegionPeers(standby).stream()
                        .filter(Configuration.Site::isVoter)
                        .map(voter -> configuration.beginTakeover(voter.id(), standby.id())))
                .toList();
        if (proposer != null && configuration.takeover() == null && !proposals.isEmpty()) {
            Configuration next = proposals.get(loop.random.nextInt(proposals.size()));
            loop.trace("propose", proposer.site.id, next);
            proposer.execute(() -> proposer.broadcast.proposeConfiguration(next));
        }
    }

    private double drawProbability(double maximum) {
        return loop.drawChance(0.5) ? 0 : maximum * StrictMath.pow(0.01, loop.random.nextDouble());
    }

    private SimulatedSite drawSite() {
        List<SimulatedSite> sites = cluster.getSites();
        return sites.get(loop.random.nextInt(sites.size()));
    }

    private SimulatedSite drawTargetSite() {
        int sequencerId = cluster.findSequencerId();
        return sequencerId != 0 && loop.drawChance(0.5) ? cluster.getSite(sequencerId) : drawSite();
    }

    private long drawDuration() {
        return loop.drawDuration(maxDurationNanos / 30, maxDurationNanos);
    }

    private void inject(Fault fault, SimulatedSite targetSite) {
        long durationNanos = drawDuration();
        long endNanos = loop.getNowNanos() + durationNanos;
        loop.trace("fault", fault, targetSite.id, durationNanos / MILLISECOND);
        switch (fault) {
            case CRASH -> crashTemporarily(targetSite, durationNanos);
            case CRASH_DURING_ELECTION -> {
                crashTemporarily(targetSite, durationNanos);
                crashNextSequencer(cluster.findSequencerId(), loop.getNowNanos() + 2 * SECOND);
            }
            case TOTAL_OUTAGE -> cluster.getSites().forEach(site -> crashTemporarily(site, drawDuration()));
            case CLEAN_SHUTDOWN -> shutDown(targetSite, durationNanos);
            case PAUSE -> targetSite.pausedUntilNanos = endNanos;
            case DISK_STALL -> targetSite.diskStalledUntilNanos = endNanos;
            case APPLY_STALL -> targetSite.applyStalledUntilNanos = endNanos;
            case DISK_LOSS -> loseDisk(targetSite, durationNanos);
            case ISOLATION ->
                cutLinks((source, destination) -> source == targetSite.id || destination == targetSite.id);
            case PARTITION -> {
                long sides = loop.random.nextLong();
                cutLinks((source, destination) -> ((sides >> source ^ sides >> destination) & 1) != 0);
            }
            case LINK_CUTS -> {
                double probability = loop.random.nextDouble(0.6);
                cutLinks((_, _) -> loop.drawChance(probability));
            }
            case CHANNEL_CUT -> cutChannel(targetSite, durationNanos);
            case CONNECTION_RESETS ->
                cluster.getSites().stream().filter(_ -> loop.drawChance(0.7)).forEach(peer -> {
                    cluster.closeConnection(targetSite.id, peer.id);
                    cluster.closeConnection(peer.id, targetSite.id);
                });
            case RECONFIGURATION -> reconfigure(targetSite);
        }
    }

    private void crashTemporarily(SimulatedSite site, long durationNanos) {
        if (loop.drawChance(0.3)) {
            cluster.kill(site.id);
        } else {
            cluster.crash(site.id, loop.drawChance(0.5) ? 0 : loop.random.nextDouble());
        }
        scheduleUnlessStopped(durationNanos, () -> cluster.start(site.id));
    }

    /** Kills a site within moments of its becoming the sequencer. */
    private void crashNextSequencer(int previousId, long deadlineNanos) {
        scheduleUnlessStopped(loop.drawDuration(MILLISECOND, 50 * MILLISECOND), () -> {
            int sequencerId = cluster.findSequencerId();
            if (sequencerId != 0 && sequencerId != previousId) {
                crashTemporarily(cluster.getSite(sequencerId), drawDuration());
            } else if (loop.getNowNanos() < deadlineNanos) {
                crashNextSequencer(previousId, deadlineNanos);
            }
        });
    }

    private void shutDown(SimulatedSite site, long durationNanos) {
        SiteProcess process = site.process;
        if (process == null) {
            return;
        }
        process.execute(process.broadcast::prepareShutdown);
        loop.schedule(loop.drawDuration(10 * MILLISECOND, 500 * MILLISECOND), () -> {
            if (process.isAlive()) {
                cluster.kill(site.id);
                loop.schedule(isStopped ? 0 : durationNanos, () -> cluster.start(site.id));
            }
        });
    }

    /** Empties the disk, damages the log, or puts an older image back, which the site recognizes as a copy. */
    private void loseDisk(SimulatedSite site, long durationNanos) {
        SimulatedDisk image = diskImages.put(site.id, site.disk.copy());
        int minVoterCount = cluster.options.siteCount() - (enabledFaults.contains(Fault.RECONFIGURATION) ? 1 : 0);

        long lostCount = cluster.getSites().stream()
                .filter(other -> other == site || !isIntact(other))
                .count();
        if (2 * lostCount >= minVoterCount) {
            return;
        }
        crashTemporarily(site, durationNanos);
        if (image != null && loop.drawChance(0.3)) {
            site.disk = image;
            site.disk.vote = image.vote.markSuspect();
        } else if (site.disk.hasUsableCheckpoint() && loop.drawChance(0.4)) {
            site.disk.damageTail(loop.random.nextInt(1, 100));
        } else {
            site.disk = new SimulatedDisk();
        }
    }

    private boolean isIntact(SimulatedSite site) {
        return !site.disk.vote.isSuspect() && site.disk.hasUsableCheckpoint();
    }

    private interface LinkFilter {
        boolean matches(int sourceId, int destinationId);
    }

    /** Cuts the matching links for a while. One time in four, only those towards or from lower ids. */
    private void cutLinks(LinkFilter filter) {
        int direction = loop.drawChance(0.25) ? loop.random.nextInt(2) * 2 - 1 : 0;
        long durationNanos = drawDuration();
        for (SimulatedSite source : cluster.getSites()) {
            for (SimulatedSite destination : cluster.getSites()) {
                if (direction * (source.id - destination.id) >= 0 && filter.matches(source.id, destination.id)) {
                    cluster.network.cutOneWay(source.id, destination.id);
                    loop.schedule(durationNanos, () -> cluster.network.restore(source.id, destination.id));
                }
            }
        }
    }

    private void cutChannel(SimulatedSite source, long durationNanos) {
        List<Channel> channels = List.of(Channel.values());
        Channel channel = channels.get(loop.random.nextInt(channels.size()));
        for (SimulatedSite destination : cluster.getSites()) {
            if (loop.drawChance(0.7)) {
                cluster.network.cutChannel(source.id, destination.id, channel);
                loop.schedule(durationNanos, () -> cluster.network.restore(source.id, destination.id));
            }
        }
    }

    /** Adds a site, or removes the targetSite. The number of voters stays within one of the founding number. */
    private void reconfigure(SimulatedSite targetSite) {
        SiteProcess proposer = drawSite().process;
        if (proposer == null) {
            return;
        }
        Configuration configuration = cluster.checker.getConfiguration();
        int siteCount = cluster.options.siteCount();
        long voterCount = configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .count();
        Configuration next;
        if (configuration.findSite(targetSite.id).isPresent() && voterCount >= Math.max(2, siteCount)) {
            next = configuration.removeSite(targetSite.id);
        } else if (configuration.sites().size() <= siteCount) {
            int siteId = loop.random.nextInt(1, siteCount + 2);
            next = configuration.putSite(siteId, "site-" + siteId);
            cluster.start(siteId);
        } else {
            return;
        }
        loop.trace("propose", proposer.site.id, next);
        proposer.execute(() -> proposer.broadcast.proposeConfiguration(next));
    }

    private void scheduleUnlessStopped(long delayNanos, Runnable action) {
        loop.schedule(delayNanos, () -> {
            if (!isStopped) {
                action.run();
            }
        });
    }
}
