package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.SpillSpace;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpillSpaceTest {
    @TempDir
    Path directory;

    @Test
    void readsWhatWasAppendedAndHasNoDirectoryEntry() {
        byte[] content = new byte[400_000];
        new Random(1).nextBytes(content);
        try (SpillSpace.SpillFile file = DiskSpillSpace.create(directory).createFile()) {
            file.append(content, 7);
            file.append(content, content.length);
            assertThat(file.read(7, content.length)).isEqualTo(content);
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void allFilesShareHalfOfTheSpareSpaceUntilTheyAreClosed() {
        AtomicLong spareBytes = new AtomicLong(1000);
        DiskSpillSpace space = new DiskSpillSpace(directory, spareBytes::get);
        try (SpillSpace.SpillFile second = space.createFile()) {
            try (SpillSpace.SpillFile first = space.createFile()) {
                first.append(new byte[400], 400);
                spareBytes.set(600);
                assertThatThrownBy(() -> second.append(new byte[101], 101)).hasMessageContaining("limitBytes=500");
            }
            spareBytes.set(1000);
            second.append(new byte[500], 500);
        }
    }

    @Test
    void usesTheUpperHalfOfTheReserveOnlyOnANearlyFullDisk() {
        assertThat(DiskSpillSpace.computeSpareBytes(1100, 4000)).isEqualTo(100);
        assertThat(DiskSpillSpace.computeSpareBytes(900, 4000)).isEqualTo(400);
        assertThat(DiskSpillSpace.computeSpareBytes(400, 4000)).isNegative();
    }

    @Test
    void takesNothingOfTheReserve() {
        try (SpillSpace.SpillFile file = new DiskSpillSpace(directory, () -> -1).createFile()) {
            assertThatThrownBy(() -> file.append(new byte[1], 1)).hasMessageContaining("limitBytes=0");
        }
    }
}
