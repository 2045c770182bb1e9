package dev.ordo.cli.faults;

import dev.ordo.storage.persistent.BulkLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Faults of a region's voter and its standby. Each ends with the votes back at the founding voters. */
final class StandbyFaults {
    private record Region(int voter, int standby) {}

    private StandbyFaults() {}

    /** The standby gets the dead voter's vote, which the cluster then needs for its majority. */
    static void killVoter(FaultInjector faults) throws IOException, InterruptedException {
        Region region = chooseRegion(faults);
        faults.kill(Set.of(region.voter()));
        waitForTakeover(faults, region);
        faults.kill(faults.chooseSites(faults.getMinoritySize(), Set.of(region.voter())));
        faults.waitUntil(
                "the promoted standby orders a command",
                () -> tryCall(faults, region.standby(), "ordo_list_members()"));
        Thread.sleep(faults.chooseDuration(2000, 4000));
    }

    /** The pair first loses only its own link, which must move no vote. Then the voter loses all links, and stays unaware of its demotion. */
    static void partitionPair(FaultInjector faults) throws IOException, InterruptedException {
        Region region = chooseRegion(faults);
        Set<Integer> pair = Set.of(region.voter(), region.standby());
        faults.log("cut the link between " + pair);
        faults.cluster.getNetwork().blockLinks((source, target) -> pair.contains(source) && pair.contains(target));
        Thread.sleep(Duration.ofSeconds(12));
        if (listVoters(faults, region.standby()).contains(region.standby())) {
            faults.reportFailure("standby %d got a vote beside a connected voter".formatted(region.standby()));
        }
        faults.cutOff(
                Set.of(region.voter()),
                (source, target) -> (source == region.voter()) != (target == region.voter()),
                Duration.ofSeconds(13));
        waitForTakeover(faults, region);
    }

    /** The sequencer, the voter or the standby dies while both of the pair vote. Longer delays keep that state until it is seen. */
    static void crashBetweenChanges(FaultInjector faults) throws IOException, InterruptedException {
        Region region = chooseRegion(faults);
        int sequencer = faults.findSequencer();
        int target = List.of(sequencer, region.voter(), region.standby()).get(faults.random.nextInt(3));
        faults.cluster.getNetwork().setConditions(faults.getAllSites(), 40, 0, 0, 0);
        Thread.sleep(Duration.ofSeconds(1));
        Thread command = Thread.ofPlatform().daemon().start(() -> promoteSite(faults, region.standby()));
        while (listVoters(faults, sequencer).size() <= faults.getAllSites().size()) {
            if (!command.isAlive()) {
                throw new IOException("the takeover has ended before its first change was seen");
            }
        }
        faults.kill(Set.of(target));
        int observer = faults.chooseSite(Set.of(target));
        faults.waitUntil(
                "the region has one vote again",
                () -> listVoters(faults, observer).size()
                        == faults.getAllSites().size());
        Thread.sleep(faults.chooseDuration(2000, 4000));
    }

    /** The standby copies a voter that has a wrong row, which no query reads. A verification must repair both. */
    static void copyDivergedDonor(FaultInjector faults) throws IOException, InterruptedException, SQLException {
        Region region = chooseRegion(faults);
        int observer = faults.chooseSite(Set.of(region.voter()));
        RowVerification.findMismatches(faults.cluster, observer); // It makes the copies of earlier faults independent.
        faults.kill(Set.of(region.standby()));
        new SiteDisk(faults.cluster, region.standby()).wipe();
        faults.stop(region.voter());
        Path dataDirectory = new SiteDisk(faults.cluster, region.voter()).dataDirectory;
        try (BulkLoader loader = new BulkLoader(dataDirectory, dataDirectory.resolve("store"), 1)) {
            loader.addRun(new ArrayList<>(List.of(new BulkLoader.Row(new byte[] {(byte) 0xfe}, new byte[] {1}))));
            loader.ingest();
        }
        faults.start(Set.of(region.voter()));
        faults.waitUntilActive(Set.of(region.voter()));
        faults.start(Set.of(region.standby()));
        int donor = RejoinFaults.waitForDonor(faults, region.standby());
        if (donor != region.voter()) {
            faults.reportFailure("standby %d copies from site %d of another region".formatted(region.standby(), donor));
        }
        faults.waitUntilActive(Set.of(region.standby()));
        faults.waitUntil("all rows match again", () -> {
            try {
                List<String> mismatches = RowVerification.findMismatches(faults.cluster, observer);
                faults.log("mismatches: " + mismatches);
                return mismatches.isEmpty();
            } catch (SQLException exception) {
                throw new IOException(exception.getMessage(), exception);
            }
        });
    }

    /** Gives each vote back to its founding voter. All sites must be active. */
    static void restoreVoters(FaultInjector faults) throws IOException, InterruptedException {
        for (int standby : faults.cluster.getStandbyIds()) {
            int voter = faults.cluster.getLayout().getRegionSiteId(standby);
            faults.waitUntil("site %d votes".formatted(voter), () -> promoteSite(faults, voter));
        }
    }

    private static Region chooseRegion(FaultInjector faults) {
        List<Integer> standbys = faults.cluster.getStandbyIds();
        int standby = standbys.get(faults.random.nextInt(standbys.size()));
        return new Region(faults.cluster.getLayout().getRegionSiteId(standby), standby);
    }

    private static void waitForTakeover(FaultInjector faults, Region region) throws IOException, InterruptedException {
        faults.waitUntil("standby %d has the vote".formatted(region.standby()), () -> {
            List<Integer> voters = listVoters(faults, region.standby());
            return voters.contains(region.standby()) && !voters.contains(region.voter());
        });
        faults.recordTakeover(region.voter());
        faults.log("standby %d has the vote of %d".formatted(region.standby(), region.voter()));
    }

    private static List<Integer> listVoters(FaultInjector faults, int observer) {
        return faults.cluster
                .fetchReport(observer)
                .path("sites")
                .valueStream()
                .filter(member -> member.path("is_voter").asBoolean())
                .map(member -> member.path("id").asInt())
                .toList();
    }

    private static boolean promoteSite(FaultInjector faults, int site) {
        return tryCall(faults, site, "ordo_promote_standby(%d)".formatted(site));
    }

    private static boolean tryCall(FaultInjector faults, int site, String call) {
        try (Connection connection = faults.cluster.getEndpoint(List.of(site)).connect("fault-test-" + site);
                Statement statement = connection.createStatement()) {
            return statement.execute("SELECT " + call);
        } catch (IOException | SQLException exception) {
            faults.log("%s at site %d: %s".formatted(call, site, exception.getMessage()));
            return false;
        }
    }
}
