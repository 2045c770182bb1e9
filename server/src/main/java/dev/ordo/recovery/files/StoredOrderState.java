package dev.ordo.recovery.files;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.engine.Engine;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.persistent.StoreFiles;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the broadcast's state from a store. */
public final class StoredOrderState {
    private StoredOrderState() {}

    public static OrderState readState(StoreReader reader) {
        return Objects.requireNonNull(Engine.readOrderState(reader), "the store has no state");
    }

    /** Reads the closed store in {@code storeDirectory}. */
    public static OrderState readState(Path storeDirectory) {
        return StoreFiles.readStore(storeDirectory, StoredOrderState::readState);
    }

    /** Returns null if the open {@code store} is empty. */
    public static @Nullable OrderState findPublishedState(Store store) {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            return Engine.readOrderState(snapshot);
        }
    }
}
