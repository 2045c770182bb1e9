package dev.ordo.session.block;

import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.QueryResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of the open transaction that are in the output buffer and that the client has not received. */
public final class HeldResults {
    /** The complete response to one Execute, at {@code [start, end)} of the output. */
    private record Entry(
            Formats formats,
            QueryResult result,
            boolean allowsNewColumns,
            long descriptionStart,
            long maxRowCount,
            long start,
            long end,
            SessionSettings.Checkpoint settings) {}

    private final ResponseWriter writer;
    private final SessionObjects objects;
    private final SessionSettings settings;
    private final List<Entry> entries = new ArrayList<>();

    private long lastResponseStart;
    private long lastResponseEnd = -1;

    HeldResults(ResponseWriter writer, SessionObjects objects, SessionSettings settings) {
        this.writer = writer;
        this.objects = objects;
        this.settings = settings;
    }

    /** Records that the output from {@code start} on is the response of {@code portal}, which has completed. */
    public void add(Portal portal, long maxRowCount, long start) {
        lastResponseStart = start;
        lastResponseEnd = writer.getPosition();
        if (portal.result instanceof QueryResult result) {
            objects.trackStatements();
            entries.add(new Entry(
                    portal.formats,
                    result,
                    portal.allowsNewColumns,
                    portal.descriptionStart,
                    maxRowCount,
                    start,
                    lastResponseEnd,
                    settings.createCheckpoint()));
        }
    }

    void clear() {
        entries.clear();
        objects.confirmStatements();
        lastResponseEnd = -1;
    }

    /** Removes the output from the first held result on, as if its statement had failed. */
    void retractAllResults() {
        if (!entries.isEmpty()) {
            writer.truncate(entries.getFirst().start());
            objects.retractStatements();
            clear();
        }
    }

    /** Writes CloseComplete, as a part of a response that it follows. */
    public void writeCloseComplete() {
        boolean followsResponse = lastResponseEnd == writer.getPosition();
        writer.writeCloseComplete();
        if (followsResponse) {
            lastResponseEnd = writer.getPosition();
        }
    }

    /** Removes the last statement's response if only CloseComplete follows it, as if the error that replaces it had skipped that Close. */
    void retractLastResponse() {
        if (lastResponseEnd == writer.getPosition()) {
            writer.truncate(lastResponseStart);
        }
    }

    /** Replaces each result that the commit replayed, and formats it with the settings of its statement. */
    void replaceReplayed(ValueContext context, ClientContext client) {
        SessionSettings.Checkpoint currentSettings = settings.createCheckpoint();
        try {
            replaceEntries(context, client);
        } catch (RuntimeException | StackOverflowError e) {
            retractAllResults(); // The client must not get results that replay has superseded.
            throw e;
        } finally {
            settings.restore(currentSettings);
        }
    }

    /** The last comes first, so that the positions stay valid. */
    private void replaceEntries(ValueContext context, ClientContext client) {
        for (int index = entries.size() - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            QueryResult replayed = entry.result().getReplayedResult();
            if (replayed != null) {
                checkColumnNames(entry, replayed);
                settings.restore(entry.settings());
                writer.replace(entry.start(), entry.end(), () -> {
                    writeResult(replayed, entry.formats(), entry.maxRowCount(), context, client);
                });
                if (entry.allowsNewColumns() && entry.descriptionStart() >= 0) {
                    writer.replace(
                            entry.descriptionStart(),
                            entry.start(),
                            () -> writer.writeRowDescription(replayed.getColumns(), entry.formats()));
                }
            }
        }
    }

    /** Below cluster version 4, replay compares only the columns' types, so their names may have changed. */
    private static void checkColumnNames(Entry entry, QueryResult replayed) {
        if (!entry.allowsNewColumns()
                && !ResultColumn.listNames(replayed.getColumns())
                        .equals(ResultColumn.listNames(entry.result().getColumns()))) {
            throw new SqlException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the transaction has committed, but a schema change has replaced the columns of its result");
        }
    }

    /** Writes the whole response to the Execute of a statement that has committed. */
    public void writeResult(
            QueryResult replayed, Formats formats, long maxRowCount, ValueContext context, ClientContext client) {
        replayed.getReplayNotices().forEach(held -> client.sendNotice(held.severity(), held.notice()));
        for (long rowCount = 0; rowCount < maxRowCount; rowCount++) {
            @Nullable Object[] row = replayed.nextRow();
            if (row == null) {
                writer.writeCommandComplete(replayed.getCommandTag());
                return;
            }
            writer.writeDataRow(replayed.getColumns(), formats, row, context);
        }
        writer.writePortalSuspended();
    }
}
