package dev.ordo.coordinator.commit;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.statemachine.catalog.CatalogCertifier;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import java.util.concurrent.CompletableFuture;

/** Hands out the oids and storage ids that this site has reserved through the order, so that concurrent DDL gets distinct ones. */
public final class CatalogIdBlocks implements IdAllocator {
    private static final int MIN_OID_COUNT = 256;

    /** The keys of the first 127 storage ids are a byte shorter, so few of those are reserved in vain. */
    private static final int MIN_STORAGE_ID_COUNT = 16;

    private static final int MAX_ID_COUNT = 4096;

    /** The unused ids are in {@code [nextId, endId)}. */
    private static final class Block {
        long nextId;
        long endId;

        /** The number of ids that were handed out since the last reservation. */
        int usedCount;
    }

    private final Scheduler scheduler;
    private final Submitter submitter;
    private final Block oids = new Block();
    private final Block storageIds = new Block();
    private CompletableFuture<?> reservation = Futures.DONE;

    public CatalogIdBlocks(int siteId, Scheduler scheduler, Submitter submitter) {
        this.scheduler = scheduler;
        this.submitter = submitter;
        if (siteId == CatalogCertifier.INITIAL_BLOCK_SITE_ID) {
            oids.endId = CatalogCertifier.INITIAL_OID_LIMIT;
            storageIds.endId = CatalogCertifier.INITIAL_STORAGE_ID_LIMIT;
        }
    }

    /** Waits for one commit latency if the block is used up, or another site's objects have passed it. Thread-safe. */
    @Override
    public int allocateIds(IdAllocator.Kind kind, int minId, int idCount) {
        Block block = getBlock(kind);
        while (true) {
            CompletableFuture<?> awaited;
            synchronized (this) {
                long firstId = Math.max(block.nextId, minId);
                if (firstId + idCount <= block.endId) {
                    block.nextId = firstId + idCount;
                    block.usedCount += idCount;
                    return (int) firstId;
                }
                if (reservation.isDone()) {
                    // If another site has passed the oids, it has probably passed the storage ids too.
                    reservation = kind == IdAllocator.Kind.OID && minId > block.endId
                            ? CompletableFuture.allOf(reserveIds(kind), reserveIds(IdAllocator.Kind.STORAGE_ID))
                            : reserveIds(kind);
                }
                awaited = reservation;
            }
            scheduler.awaitCompletion(awaited.handle((_, _) -> true));
            Futures.getResult(awaited.thenApply(_ -> true));
        }
    }

    private Block getBlock(IdAllocator.Kind kind) {
        return kind == IdAllocator.Kind.OID ? oids : storageIds;
    }

    private CompletableFuture<?> reserveIds(IdAllocator.Kind kind) {
        int idCount = Math.clamp(
                4L * getBlock(kind).usedCount,
                kind == IdAllocator.Kind.OID ? MIN_OID_COUNT : MIN_STORAGE_ID_COUNT,
                MAX_ID_COUNT);
        return submitter
                .submit(new Message.ReserveCatalogIds(kind, idCount))
                .thenAccept(delivery -> extendBlock(getBlock(kind), (Outcome.Block) Futures.getOutcome(delivery)));
    }

    private synchronized void extendBlock(Block block, Outcome.Block reserved) {
        if (reserved.firstValue() >= block.endId) {
            block.nextId = reserved.firstValue() == block.endId ? block.nextId : reserved.firstValue();
            block.endId = reserved.firstValue() + reserved.valueCount();
            block.usedCount = 0;
        }
    }
}
