package dev.ordo.checker;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt at a transaction, as its client saw it. Times are in microseconds since the epoch. */
@JsonAutoDetect(
        fieldVisibility = Visibility.ANY,
        getterVisibility = Visibility.NONE,
        isGetterVisibility = Visibility.NONE)
@JsonInclude(JsonInclude.Include.NON_NULL)
final class Attempt {
    /** How the client sends the transaction. */
    enum Style {
        /** One statement. */
        AUTOCOMMIT,
        /** All statements from BEGIN to COMMIT in one round trip. */
        PIPELINED,
        /** A round trip for each statement. */
        INTERACTIVE,
        /** A call of {@code ordo_resolve_request}. */
        RESOLUTION
    }

    enum ReadMode {
        SESSION,
        STRICT,
        STALE
    }

    enum Outcome {
        COMMITTED,
        ABORTED,
        UNKNOWN
    }

    long id;
    String client = "";
    int site;
    Style style = Style.AUTOCOMMIT;
    ReadMode readMode = ReadMode.SESSION;
    Outcome outcome = Outcome.ABORTED;
    /** When the attempt's connection was opened. */
    long connectMicros;

    long startMicros;
    long endMicros;
    /** The longest that the client waited for one answer. */
    long longestWaitMicros;
    /** The appends that were sent and the reads that were answered, in order. */
    List<Operation> operations = new ArrayList<>();

    /** If not null, the only operation is on the list of that counter. */
    @Nullable
    CounterAccess counter;

    /** If not null, the attempt has locked the list of its first operation. */
    @Nullable
    LockPeriod lock;

    /** Whether it waits for a lock under {@code lock_timeout}, and so may get 55P03. */
    boolean hasLockTimeout;

    boolean isUpdate;
    boolean isMarkedStale;

    /** Whether the site ended the session with 57P01 while it did not accept stale reads. */
    boolean isEvicted;
    /** The attempt whose {@code ordo.seqno} was this one's {@code ordo.min_seqno}, or 0. */
    long predecessorId;

    @Nullable
    String requestId;
    /** The answer of {@code ordo_resolve_request}. */
    @Nullable
    String resolution;

    @Nullable
    String sqlState;

    @Nullable
    String errorMessage;

    boolean isAcknowledgedUpdate() {
        return isUpdate && outcome == Outcome.COMMITTED;
    }

    @Override
    public String toString() {
        return "id=%d client=%s site=%d %s %s %s %s start=%s end=%s%s%s%s%s %s%s%s"
                .formatted(
                        id,
                        client,
                        site,
                        style,
                        readMode,
                        isUpdate ? "update" : "read",
                        outcome,
                        HistoryClock.format(startMicros),
                        HistoryClock.format(endMicros),
                        isMarkedStale ? " marked stale" : "",
                        requestId == null ? "" : " requestId=" + requestId,
                        resolution == null ? "" : " resolution=" + resolution,
                        sqlState == null ? "" : " " + sqlState + " (" + errorMessage + ")",
                        operations,
                        counter == null ? "" : " " + counter,
                        lock == null ? "" : " " + lock);
    }
}
