package dev.ordo.cli.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ordo.cli.cluster.SiteStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Lost, old, damaged, full and stalled disks. Half of these faults hit the sequencer. */
final class DiskFaults {
    private static final int DAMAGED_BYTES = 512;

    private DiskFaults() {}

    static void wipeDisks(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> sites = faults.chooseMinorityWithSequencer();
        faults.kill(sites);
        for (int site : sites) {
            new SiteDisk(faults.cluster, site).wipe();
        }
    }

    static void restoreOldDisk(FaultInjector faults) throws IOException, InterruptedException {
        int site = chooseTargetSite(faults);
        var disk = new SiteDisk(faults.cluster, site);
        faults.kill(Set.of(site));
        disk.saveSnapshot();
        faults.repair();
        Thread.sleep(faults.chooseDuration(2000, 4000));
        faults.kill(Set.of(site));
        disk.restoreSnapshot();
    }

    /**
     * Only a bare majority holds the latest commits, and one of its sites forgets them. That site and the minority must
     * not serve, although they are a majority by count.
     */
    static void forgetCommitsOfBareMajority(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> minority = faults.chooseSites(faults.getMinoritySize(), Set.of());
        int site = faults.chooseSite(minority);
        var disk = new SiteDisk(faults.cluster, site);
        faults.kill(Set.of(site));
        disk.saveSnapshot();
        faults.repair();
        Thread.sleep(Duration.ofSeconds(1));
        faults.kill(minority);
        Thread.sleep(Duration.ofSeconds(3));
        faults.kill(faults.getAllSites());
        disk.restoreSnapshot();
        faults.start(minority);
        faults.start(Set.of(site));
        faults.waitUntil(
                "site %d runs".formatted(site),
                () -> faults.cluster.fetchReport(site).path("sites").size() > 0);
        Thread.sleep(Duration.ofSeconds(6));
    }

    static void corruptLog(FaultInjector faults) throws IOException, InterruptedException {
        for (Path file : listFiles(faults, killTargetSite(faults), "log", "segment-*")) {
            overwriteBytes(faults, file);
        }
    }

    /** Each segment loses its end, as on a disk that ignores fsync. */
    static void tearLog(FaultInjector faults) throws IOException, InterruptedException {
        for (Path file : listFiles(faults, killTargetSite(faults), "log", "segment-*")) {
            long length = findUsedLength(file);
            try (var handle = new RandomAccessFile(file.toFile(), "rw")) {
                handle.setLength(Math.max(0, length - faults.random.nextInt(1, 100_000)));
            }
        }
    }

    /** The site may exit when it meets the damage, as documented. A restart must then repair it. */
    static void corruptStore(FaultInjector faults) throws IOException, InterruptedException {
        int site = killTargetSite(faults);
        for (Path file : listFiles(faults, site, "store", "*.sst")) {
            overwriteBytes(faults, file);
        }
        faults.start(Set.of(site));
        int observer = faults.chooseSite(Set.of(site));
        faults.waitUntil("the rows of site %d match again".formatted(site), () -> {
            faults.cluster.startSite(site);
            try {
                return faults.cluster.getStatus(site).state().equals(SiteStatus.ACTIVE)
                        && RowVerification.findMismatches(faults.cluster, observer)
                                .isEmpty();
            } catch (SQLException exception) {
                throw new IOException(exception.getMessage(), exception);
            }
        });
    }

    static void fillDisk(FaultInjector faults) throws IOException, InterruptedException, SQLException {
        int site = fillDiskUntilReported(faults);
        Thread.sleep(faults.chooseDuration(3000, 5000));
        new SiteDisk(faults.cluster, site).freeSpace();
    }

    /** Returns the site whose disk is now full. */
    static int fillDiskUntilReported(FaultInjector faults) throws IOException, InterruptedException, SQLException {
        int site = chooseTargetSite(faults);
        faults.expectOutage(Set.of(site));
        faults.log("fill the disk of " + site);
        new SiteDisk(faults.cluster, site).fill();
        try (var filler = new FillerWriter(faults.cluster, faults.chooseSite(Set.of(site)))) {
            // The log allocates its segments ahead, so the site notices only after more writes.
            faults.waitUntil("the status names site " + site, () -> {
                filler.writeRows();
                return isReportedAsFailed(faults, site);
            });
        }
        return site;
    }

    static void stallDisk(FaultInjector faults) throws IOException, InterruptedException {
        int site = chooseTargetSite(faults);
        var disk = new SiteDisk(faults.cluster, site);
        faults.expectOutage(Set.of(site));
        faults.log("freeze the disk of " + site);
        disk.setFrozen(true);
        try {
            faults.waitUntil("the status names site " + site, () -> isReportedAsFailed(faults, site));
            Thread.sleep(faults.chooseDuration(3000, 5000));
        } finally {
            disk.setFrozen(false);
        }
    }

    /** The site must keep serving while its disk is frozen. It then loses all that it has applied meanwhile. */
    static void losePowerDuringStall(FaultInjector faults) throws IOException, InterruptedException {
        int site = chooseTargetSite(faults);
        var disk = new SiteDisk(faults.cluster, site);
        faults.log("freeze the disk of " + site);
        disk.setFrozen(true);
        try {
            disk.saveImage();
            Thread.sleep(faults.chooseDuration(3000, 5000));
            faults.pause(Set.of(site));
        } finally {
            disk.setFrozen(false); // A process cannot exit while its writes are blocked.
        }
        faults.kill(Set.of(site));
        disk.restoreImage();
    }

    private static boolean isReportedAsFailed(FaultInjector faults, int site) {
        int observer = site == 1 ? 2 : 1;
        for (JsonNode member : faults.cluster.fetchReport(observer).path("sites")) {
            String state = member.path("state").asText();
            if (member.path("id").asInt() == site && !state.equals(SiteStatus.ACTIVE)) {
                faults.log("site %d reports site %d as %s".formatted(observer, site, state));
                if (state.equals("unreachable")) {
                    faults.reportFailure("the status does not name the failed disk");
                }
                return true;
            }
        }
        return false;
    }

    private static int chooseTargetSite(FaultInjector faults) throws IOException, InterruptedException {
        return faults.random.nextBoolean() ? faults.findSequencer() : faults.chooseFollower();
    }

    private static int killTargetSite(FaultInjector faults) throws IOException, InterruptedException {
        int site = chooseTargetSite(faults);
        faults.kill(Set.of(site));
        return site;
    }

    private static List<Path> listFiles(FaultInjector faults, int site, String directory, String glob)
            throws IOException {
        var files = new ArrayList<Path>();
        try (var stream =
                Files.newDirectoryStream(new SiteDisk(faults.cluster, site).dataDirectory.resolve(directory), glob)) {
            stream.forEach(files::add);
        }
        if (files.isEmpty()) {
            throw new IOException("site %d has no file %s/%s to damage".formatted(site, directory, glob));
        }
        return files;
    }

    private static void overwriteBytes(FaultInjector faults, Path file) throws IOException {
        long length = findUsedLength(file);
        if (length > DAMAGED_BYTES) {
            byte[] bytes = new byte[DAMAGED_BYTES];
            faults.random.nextBytes(bytes);
            try (var handle = new RandomAccessFile(file.toFile(), "rw")) {
                handle.seek(faults.random.nextLong(length - DAMAGED_BYTES));
                handle.write(bytes);
            }
        }
    }

    /** Returns the length without trailing zeros. */
    private static long findUsedLength(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }
}
