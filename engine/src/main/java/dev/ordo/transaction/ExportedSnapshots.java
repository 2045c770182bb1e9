package dev.ordo.transaction;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.snapshot.SharedSnapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** The snapshots that a site's sessions can import with SET TRANSACTION SNAPSHOT. Thread-safe. */
public final class ExportedSnapshots {
    private final Map<String, SharedSnapshot> snapshotsByName = new HashMap<>();

    /** Holds snapshot until {@link #removeSnapshot}, and returns its name, which cannot be guessed. */
    public synchronized String exportSnapshot(SharedSnapshot snapshot) {
        String name = UUID.randomUUID().toString();
        snapshotsByName.put(name, snapshot.addHolder());
        return name;
    }

    public synchronized void removeSnapshot(String name) {
        Objects.requireNonNull(snapshotsByName.remove(name)).close();
    }

    public synchronized void importSnapshot(String name, Transaction transaction) {
        SharedSnapshot snapshot = snapshotsByName.get(name);
        if (snapshot == null) {
            throw new SqlException(
                            SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"%s\"".formatted(name))
                    .withHint("A snapshot exists at the site that has exported it, until that session's next command.");
        }
        transaction.importSnapshot(snapshot);
    }
}
