package dev.ordo.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.MemoryStore;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntrySorterTest {
    @Test
    void partitionsHaveAllEntriesInKeyOrder() {
        Random random = new Random(1);
        List<byte[]> expectedKeys = new ArrayList<>();
        List<byte[]> mergedKeys = new ArrayList<>();
        try (BulkLoad load = new MemoryStore().createBulkLoad();
                EntrySorter sorter = new EntrySorter(load, 1 << 20)) {
            List<EntrySorter.Input> inputs = List.of(sorter.new Input(), sorter.new Input());
            for (int index = 0; index < 100_000; index++) {
                byte[] key = new byte[1 + random.nextInt(16)];
                for (int i = 1; i < key.length; i++) {
                    key[i] = (byte) random.nextInt(-1, 2);
                }
                expectedKeys.add(key);
                inputs.get(index % 2).addEntry(new BuildEntry(key, Arrays.copyOf(key, 64), key.length));
            }
            inputs.forEach(EntrySorter.Input::flushRun);

            assertThat(sorter.listPartitions(8)).hasSizeGreaterThan(2);
            for (KeyRange range : sorter.listPartitions(8)) {
                sorter.mergeRange(range, entry -> {
                    assertThat(entry.key()).isEqualTo(Arrays.copyOf(entry.value(), (int) entry.seqno()));
                    mergedKeys.add(entry.key());
                });
            }
        }

        expectedKeys.sort(Arrays::compareUnsigned);
        assertThat(Arrays.deepEquals(mergedKeys.toArray(), expectedKeys.toArray()))
                .isTrue();
    }

    @Test
    void mergeReadsALargeEntryOnlyWhenItIsNext() {
        int valueBytes = 256 << 10;
        int runCount = 64;
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Long> allocatedBytes = new ArrayList<>();
        try (BulkLoad load = new MemoryStore().createBulkLoad();
                EntrySorter sorter = new EntrySorter(load, valueBytes)) {
            EntrySorter.Input input = sorter.new Input();
            for (int index = 0; index < runCount; index++) {
                input.addEntry(new BuildEntry(new byte[] {0, (byte) index}, new byte[1], 1));
                input.addEntry(new BuildEntry(new byte[] {1, (byte) index}, new byte[valueBytes], 1));
            }
            long initialBytes = threads.getCurrentThreadAllocatedBytes();
            sorter.mergeRange(
                    KeyRange.ALL, _ -> allocatedBytes.add(threads.getCurrentThreadAllocatedBytes() - initialBytes));
        }

        assertThat(allocatedBytes).hasSize(2 * runCount);
        assertThat(allocatedBytes.get(runCount)).isLessThan(runCount * valueBytes / 4);
    }
}
