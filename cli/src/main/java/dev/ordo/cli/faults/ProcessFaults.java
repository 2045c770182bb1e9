package dev.ordo.cli.faults;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** Crashes, pauses and restarts. */
final class ProcessFaults {
    private ProcessFaults() {}

    static void killSequencer(FaultInjector faults) throws IOException, InterruptedException {
        killSites(faults, Set.of(faults.findSequencer()));
    }

    static void killFollowers(FaultInjector faults) throws IOException, InterruptedException {
        killSites(faults, faults.chooseSites(faults.getMinoritySize(), Set.of(faults.findSequencer())));
    }

    static void killMinority(FaultInjector faults) throws IOException, InterruptedException {
        killSites(faults, faults.chooseMinorityWithSequencer());
    }

    static void killMajority(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> survivors = faults.chooseSites(faults.getMinoritySize(), Set.of());
        faults.kill(Sets.difference(faults.getAllSites(), survivors));
        faults.cutOff(survivors, (_, _) -> false, faults.chooseDuration(3000, 5000));
    }

    /** A bare majority starts first, and must resume without the others. */
    static void killAll(FaultInjector faults) throws IOException, InterruptedException {
        faults.kill(faults.getAllSites());
        Set<Integer> majority =
                Sets.difference(faults.getAllSites(), faults.chooseSites(faults.getMinoritySize(), Set.of()));
        faults.start(majority);
        faults.waitUntilActive(majority);
    }

    static void pauseSequencer(FaultInjector faults) throws IOException, InterruptedException {
        faults.pause(Set.of(faults.findSequencer()));
        Thread.sleep(faults.chooseDuration(300, 5000));
    }

    static void pauseMinority(FaultInjector faults) throws IOException, InterruptedException {
        faults.pause(faults.chooseSites(faults.getMinoritySize(), Set.of()));
        Thread.sleep(faults.chooseDuration(3000, 6000));
    }

    static void restartInTurn(FaultInjector faults) throws IOException, InterruptedException {
        for (int site : faults.getAllSites()) {
            faults.stop(site);
            faults.repair();
            Thread.sleep(Duration.ofMillis(500));
        }
    }

    private static void killSites(FaultInjector faults, Set<Integer> sites) throws IOException, InterruptedException {
        faults.kill(sites);
        Thread.sleep(faults.chooseDuration(2000, 5000));
    }
}
