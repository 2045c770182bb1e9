package dev.ordo.pgwire;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;

/** A period in which a site ends its sessions, because other sites serve better. Instances are compared by identity. */
final class Eviction {
    private final String reason;

    Eviction(String reason) {
        this.reason = reason;
    }

    SqlException createError() {
        return new SqlException(SqlState.ADMIN_SHUTDOWN, "terminating connection because " + reason)
                .withHint("Use another site. A session with ordo.read_mode = 'stale' stays open.");
    }
}
