package dev.ordo.statemachine.build;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the pipeline of one build between its steps, while the site's limit allows. A pipeline has a copy of the catalog, and a
 * transaction has a build for each partition. Used by one thread at a time.
 */
final class PipelineCache implements AutoCloseable {
    private final Supplier<RowPipeline.Definition> definitionLoader;

    /** What is left of the limit of all builds of the site. */
    private final AtomicLong freeBytes;

    private @Nullable RowPipeline pipeline;
    private long reservedBytes;

    PipelineCache(Supplier<RowPipeline.Definition> definitionLoader, AtomicLong freeBytes) {
        this.definitionLoader = definitionLoader;
        this.freeBytes = freeBytes;
    }

    RowPipeline getPipeline() {
        if (pipeline == null) {
            pipeline = new RowPipeline(definitionLoader.get());
            reservedBytes = pipeline.definition.estimateHeapBytes();
            freeBytes.addAndGet(-reservedBytes);
        }
        return pipeline;
    }

    void endStep() {
        if (freeBytes.get() < 0) {
            close();
        }
    }

    @Override
    public void close() {
        pipeline = null;
        freeBytes.addAndGet(reservedBytes);
        reservedBytes = 0;
    }
}
