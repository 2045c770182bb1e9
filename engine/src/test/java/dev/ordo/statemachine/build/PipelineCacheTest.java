package dev.ordo.statemachine.build;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.engine.Engine;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PipelineCacheTest {
    @Test
    void pipelineOutlastsItsStepOnlyWithinTheLimit() {
        try (Snapshot state = new VirtualCluster(1).getSite(1).store.acquireSnapshot()) {
            RowPipeline.Definition definition = new RowPipeline.Definition(
                    Engine.createOfflineSqlEngine(List.of()), List.of(), state, new RowPipeline.Bounds());
            long limitBytes = definition.estimateHeapBytes() * 3 / 2;
            AtomicLong freeBytes = new AtomicLong(limitBytes);
            try (PipelineCache first = new PipelineCache(() -> definition, freeBytes);
                    PipelineCache second = new PipelineCache(() -> definition, freeBytes)) {
                RowPipeline firstPipeline = first.getPipeline();
                first.endStep();
                RowPipeline secondPipeline = second.getPipeline();
                second.endStep();

                assertThat(first.getPipeline()).isSameAs(firstPipeline);
                assertThat(second.getPipeline()).isNotSameAs(secondPipeline);
            }
            assertThat(freeBytes).hasValue(limitBytes);
        }
    }
}
