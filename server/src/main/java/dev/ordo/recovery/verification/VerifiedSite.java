package dev.ordo.recovery.verification;

import java.util.concurrent.CompletableFuture;

/** The site or replica whose rows are verified. */
public interface VerifiedSite {
    /** Orders a command, and completes with its seqno once this site has applied it. */
    CompletableFuture<Long> submitCommand(Command command);

    /** Returns the origin of the store's {@link dev.ordo.recovery.files.Lineage}. */
    int getLineageSiteId();

    /** Is told that the store counts as independent from now on. */
    void confirmStore();

    /** Is told that the store is wrong or damaged, and that a majority agrees on another. */
    void replaceStore(String reason);

    /** Is told that a cache differs from the stored rows. */
    void discardCaches(String reason);
}
