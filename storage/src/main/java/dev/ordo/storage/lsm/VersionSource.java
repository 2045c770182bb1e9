package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StorageException;

/** Supplies readers with the current one of a series of {@link TreeVersion}s. */
interface VersionSource {
    /** Returns the current version. The calling thread removes itself as its reader. */
    TreeVersion acquireVersion();

    /** Throws {@code failure}, which a read of {@code version} met, unless a later version can serve the read. */
    void prepareRetry(TreeVersion version, StorageException failure, BlockingMode mode);
}
