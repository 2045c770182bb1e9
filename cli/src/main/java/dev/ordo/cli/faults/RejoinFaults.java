package dev.ordo.cli.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** Faults that strike while a site rejoins. */
final class RejoinFaults {
    private static final Pattern DONOR_PATTERN = Pattern.compile("from site (\\d+)");

    private record Transfer(int joiner, int donor) {}

    private RejoinFaults() {}

    static void killDonor(FaultInjector faults) throws IOException, InterruptedException {
        Transfer transfer = startTransfer(faults);
        faults.kill(Set.of(transfer.donor()));
        if (faults.getMinoritySize() > 1) {
            faults.waitUntilActive(Set.of(transfer.joiner()));
        }
    }

    static void isolateDonor(FaultInjector faults) throws IOException, InterruptedException {
        Transfer transfer = startTransfer(faults);
        faults.isolate(Set.of(transfer.donor()));
        if (faults.getMinoritySize() > 1) {
            faults.waitUntilActive(Set.of(transfer.joiner()));
        }
    }

    /** The joiner dies during the copy, and again at random times after its next starts. */
    static void killJoiner(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> joiner = Set.of(startTransfer(faults).joiner());
        faults.kill(joiner);
        for (int round = 0; round < 2; round++) {
            faults.start(joiner);
            Thread.sleep(faults.chooseDuration(1500, 7000));
            faults.kill(joiner);
        }
    }

    /** The joiner falls silent during the copy. The donor must free its checkpoint. */
    static void pauseJoiner(FaultInjector faults) throws IOException, InterruptedException {
        Transfer transfer = startTransfer(faults);
        faults.pause(Set.of(transfer.joiner()));
        Path checkpoints = new SiteDisk(faults.cluster, transfer.donor()).dataDirectory.resolve("checkpoints");
        faults.waitUntil("donor %d has freed its checkpoint".formatted(transfer.donor()), () -> {
            try (var files = Files.list(checkpoints)) {
                return files.findAny().isEmpty();
            }
        });
    }

    static void killSequencer(FaultInjector faults) throws IOException, InterruptedException {
        startTransfer(faults);
        ProcessFaults.killSequencer(faults);
    }

    /** All sites die during the copy, and the joiner starts first, with a minority. */
    static void startJoinerFirst(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> joiner = Set.of(startTransfer(faults).joiner());
        faults.kill(faults.getAllSites());
        faults.start(joiner);
        Thread.sleep(Duration.ofSeconds(4));
        faults.start(Sets.union(joiner, faults.chooseSites(faults.getMinoritySize(), joiner)));
        Thread.sleep(Duration.ofSeconds(6));
    }

    /** Wipes a site, and returns while it copies the rows. */
    private static Transfer startTransfer(FaultInjector faults) throws IOException, InterruptedException {
        int joiner = faults.chooseFollower();
        faults.kill(Set.of(joiner));
        new SiteDisk(faults.cluster, joiner).wipe();
        faults.start(Set.of(joiner));
        return new Transfer(joiner, waitForDonor(faults, joiner));
    }

    /** Returns the donor of joiner, once it copies the rows. */
    static int waitForDonor(FaultInjector faults, int joiner) throws IOException, InterruptedException {
        var donor = new AtomicInteger();
        faults.waitUntil("site %d copies the rows".formatted(joiner), () -> {
            for (JsonNode member : faults.cluster.fetchReport(joiner).path("sites")) {
                var matcher = DONOR_PATTERN.matcher(member.at("/report/detail").asText());
                if (member.path("id").asInt() == joiner && matcher.find()) {
                    donor.set(Integer.parseInt(matcher.group(1)));
                }
            }
            return donor.get() != 0;
        });
        faults.log("site %d copies from site %d".formatted(joiner, donor.get()));
        return donor.get();
    }
}
