package dev.ordo.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.persistent.StoreFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValueSamplerTest {
    @Test
    void boundsPendingTrainings(@TempDir Path directory) {
        try (RocksDatabase database =
                new RocksDatabase(directory, StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE)) {
            List<Runnable> trainings = new ArrayList<>();
            ValueSampler sampler = new ValueSampler(database.models, trainings::add);
            for (int tableId = 1; tableId <= 30; tableId++) {
                recordRows(sampler, tableId);
            }
            assertThat(trainings).hasSize(8);

            trainings.removeFirst().run();
            recordRows(sampler, 30);
            assertThat(trainings).hasSize(8);
        }
    }

    private static void recordRows(ValueSampler sampler, int tableId) {
        for (int count = 0; count < 30_000; count++) {
            sampler.recordRow(new byte[] {1, (byte) tableId}, new byte[100]);
        }
    }
}
