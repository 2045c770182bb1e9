package dev.ordo.simulation;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.site.BroadcastStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** The sites, the network and the checker of one simulation. */
final class SimulatedCluster {
    final EventLoop loop;
    final ClusterOptions options;
    final SimulatedNetwork network;
    final Application application;
    final OrderChecker checker;

    int stateTransferCount;
    /** Is told of each answer that a client of the application receives. */
    Consumer<Answer> answerListener = _ -> {};

    private final TreeMap<Integer, SimulatedSite> sites = new TreeMap<>();

    /** Creates the founding disks. No site runs yet. */
    SimulatedCluster(
            EventLoop loop, ClusterOptions options, Function<SimulatedCluster, Application> applicationFactory) {
        this.loop = loop;
        this.options = options;
        this.network = new SimulatedNetwork(loop);
        this.application = applicationFactory.apply(this);
        List<Configuration.Site> founders = new ArrayList<>();
        for (int id = 1; id <= options.siteCount(); id++) {
            String region = id <= options.standbyCount() ? "region-" + id : "";
            founders.add(new Configuration.Site(id, true, "site-" + id, region, false));
            if (!region.isEmpty()) {
                int standbyId = ClusterOptions.getStandbyId(id);
                founders.add(new Configuration.Site(standbyId, false, "site-" + standbyId, region, true));
            }
        }
        Configuration configuration = new Configuration(1, founders);
        Application.Checkpoint founding = application.createFoundingCheckpoint(configuration);
        this.checker = new OrderChecker(founding.getOrderState());
        for (Configuration.Site site : configuration.sites()) {
            sites.put(site.id(), new SimulatedSite(site.id(), SimulatedDisk.createFounding(founding)));
        }
    }

    /** Returns the site, which has an empty disk unless it is a founder. */
    SimulatedSite getSite(int siteId) {
        return sites.computeIfAbsent(siteId, id -> new SimulatedSite(id, new SimulatedDisk()));
    }

    List<SimulatedSite> getSites() {
        return List.copyOf(sites.values());
    }

    /** Returns the site's process, or null if it is down. */
    SiteProcess findProcess(int siteId) {
        SimulatedSite site = sites.get(siteId);
        return site == null ? null : site.process;
    }

    List<SiteProcess> getProcesses() {
        List<SiteProcess> processes = new ArrayList<>();
        for (SimulatedSite site : sites.values()) {
            if (site.isRunning()) {
                processes.add(site.process);
            }
        }
        return processes;
    }

    BroadcastStatus getStatus(int siteId) {
        return findProcess(siteId).getStatus();
    }

    /** Returns what an operator would write into an empty site's configuration file. */
    Configuration getSeedConfiguration() {
        return checker.getConfiguration();
    }

    /** Returns the running sequencer of the highest view, or 0. */
    int findSequencerId() {
        int sequencerId = 0;
        long highestView = -1;
        for (SiteProcess process : getProcesses()) {
            BroadcastStatus status = process.getStatus();
            if (status.isSequencer() && status.view() > highestView) {
                highestView = status.view();
                sequencerId = status.siteId();
            }
        }
        return sequencerId;
    }

    void start(int siteId) {
        SimulatedSite site = getSite(siteId);
        if (!site.isRunning()) {
            loop.trace("start", siteId, site.disk.vote);
            site.pausedUntilNanos = 0;
            new SiteProcess(this, site);
        }
    }

    void startAll() {
        sites.keySet().forEach(this::start);
    }

    /** Kills the site's process. Its writes survive, and its peers see its connections close. */
    void kill(int siteId) {
        crash(siteId, 1);
        getSites().forEach(peer -> closeConnection(siteId, peer.id));
    }

    void closeConnection(int sourceId, int destinationId) {
        SiteProcess destination = findProcess(destinationId);
        if (destination != null && destinationId != sourceId) {
            network.transmit(
                    sourceId,
                    destinationId,
                    Channel.CONTROL,
                    new byte[0],
                    () -> destination.execute(() -> destination.broadcast.handleDisconnect(sourceId)));
        }
    }

    /** Cuts the site's power. The given fraction of its unsynced writes survives. */
    void crash(int siteId, double survivingFraction) {
        SiteProcess process = findProcess(siteId);
        if (process != null) {
            loop.trace("crash", siteId);
            process.crash(survivingFraction);
        }
    }

    /** Submits a payload from within the process. */
    long submit(SiteProcess process, byte[] data) {
        long counter = process.broadcast.submit(data);
        checker.recordSubmitted(process.site.id, process.broadcast.getIncarnation(), counter, data);
        return counter;
    }

    /** Describes every site, for a failure message. */
    String describe() {
        StringBuilder description = new StringBuilder("\n" + checker.getConfiguration());
        for (SimulatedSite site : sites.values()) {
            description.append("\nsite ").append(site.id).append(": ").append(site.disk.vote);
            if (site.isRunning()) {
                BroadcastStatus status = site.process.getStatus();
                description.append(" %s sequencer=%d last=%d durable=%d stable=%d applied=%d pendingBytes=%d"
                        .formatted(
                                status.participation(),
                                status.sequencerSiteId(),
                                status.lastSeqno(),
                                status.durableSeqno(),
                                status.stableSeqno(),
                                status.appliedSeqno(),
                                status.pendingBytes()));
            }
        }
        return description.toString();
    }
}
