package dev.ordo.transaction.activity;

import dev.ordo.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/** What other sessions see of one session. Its thread writes the fields without fences, so a reader may see a mixture. */
public final class SessionActivity {
    /** Who is connected. */
    public record Identity(int processId, int userOid, String userName, String clientAddress, int clientPort) {}

    /** Interrupts the session from another thread, without blocking. */
    public interface Control {
        void cancelStatement();

        /** Ends the session with error. A commit that was submitted is not undone. */
        void terminate(SqlException error);

        /** Sets the TCP keepalive of the connection. A value of 0 selects the default. */
        void setKeepalive(long idleSeconds, long intervalSeconds, long probeCount);
    }

    /** What an active session waits for, as {@code pg_stat_activity} names it. */
    public record WaitEvent(String type, String name) {
        public static final WaitEvent CLIENT_READ = new WaitEvent("Client", "ClientRead");
        public static final WaitEvent CLIENT_WRITE = new WaitEvent("Client", "ClientWrite");
        public static final WaitEvent ADVISORY_LOCK = new WaitEvent("Lock", "advisory");
        public static final WaitEvent ROW_LOCK = new WaitEvent("Lock", "tuple");

        /** A commit, a lease or an attachment. */
        public static final WaitEvent ORDER = new WaitEvent("IPC", "TotalOrder");
    }

    public final Identity identity;
    public final Control control;
    public final long startNanos = System.nanoTime();

    public String applicationName = "";
    public String query = "";
    public boolean isActive;

    /** The indicator of the last ReadyForQuery. */
    public char transactionStatus = 'I';

    public @Nullable WaitEvent waitEvent;

    // Values of System.nanoTime(), or 0 for none.
    public long transactionStartNanos;
    public long queryStartNanos;
    public long stateChangeNanos = startNanos;

    // Guarded by the registry.
    long heldBytes;
    boolean isEvicted;

    public SessionActivity(Identity identity, Control control) {
        this.identity = identity;
        this.control = control;
    }

    public String describeState() {
        return isActive
                ? "active"
                : switch (transactionStatus) {
                    case 'T' -> "idle in transaction";
                    case 'E' -> "idle in transaction (aborted)";
                    default -> "idle";
                };
    }
}
