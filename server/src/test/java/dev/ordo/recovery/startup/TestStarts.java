package dev.ordo.recovery.startup;

import com.google.common.io.Closer;
import dev.ordo.recovery.evidence.AppliedEntryFile;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** Runs the file operations of a site's start, without its network and engine. */
public final class TestStarts {
    private TestStarts() {}

    public static StartupPlan startAndStop(SiteConfiguration configuration) throws IOException {
        try (Closer closer = Closer.create()) {
            return startSite(configuration, closer).plan;
        }
    }

    static SiteDisk startSite(SiteConfiguration configuration, Closer closer) throws IOException {
        DataDirectory directory = closer.register(DataDirectory.open(configuration));
        SiteDisk disk = new SiteDisk(
                configuration, directory, new AppliedEntryFile(directory.getPath()), false, Thread::new, closer);
        disk.recordStart(ThreadLocalRandom.current().nextLong() | 1);
        return disk;
    }
}
