package dev.ordo.transaction.statement;

import dev.ordo.changestream.recording.ChangeRecorder;
import dev.ordo.release.ImportedFilter;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.readset.FilteredScans;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes the SQL engine's special reads to the participants that implement them. */
final class OriginTransaction extends RecordingTransaction {

    private final boolean isAlwaysReadOnly;
    private final @Nullable SpillSpace spillSpace;
    private final boolean hasTinyThresholds;
    private final ClientContext client;

    OriginTransaction(
            StatementEnvironment environment,
            ClientContext client,
            Snapshot snapshot,
            StoreReader reader,
            boolean isAlwaysReadOnly) {
        super(environment.database(), environment.memory(), client, snapshot, reader, isAlwaysReadOnly);

        this.isAlwaysReadOnly = isAlwaysReadOnly;
        this.spillSpace = environment.spillSpace();
        this.hasTinyThresholds = environment.hasTinyThresholds();
        this.client = client;
    }

    @Override
    public Set<String> listRoleNames() {
        return client.listRoleNames();
    }

    @Override
    public boolean hasTinyThresholds() {
        return hasTinyThresholds;
    }

    @Override
    protected @Nullable SpillSpace findSpillSpace() {
        return spillSpace;
    }

    @Override
    protected boolean mayHaveSlot() {
        return ChangeRecorder.mayHaveSlot(this);
    }

    @Override
    protected Set<Integer> listIdsWrittenWhilePublished() {
        return ChangeRecorder.listIdsWrittenWhilePublished(this);
    }

    boolean mayCommitWrites() {
        return isRecording() && !isAlwaysReadOnly;
    }

    @Override
    public KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        return applyFilter(scan(start, end, reverse), start, filter);
    }

    @Override
    public KeyValueCursor rescanMatches(
            KeyValueCursor firstScan, byte[] start, byte[] end, boolean reverse, @Nullable RowFilter filter) {
        KeyValueCursor entries = openMatches(firstScan, start, end, reverse);
        return filter == null ? entries : applyFilter(entries, start, filter);
    }

    private KeyValueCursor applyFilter(KeyValueCursor entries, byte[] start, RowFilter filter) {
        BuildParticipant builds = participants.find(BuildParticipant.class);
        if (builds != null && (builds.isOutput(start) || builds.isOutput(filter.getTablePrefix()))) {
            return entries;
        }
        // The matches depend on the plan, so only the engine that has made it can use them.
        boolean isEvaluatorsPlan = filter instanceof ImportedFilter || database.findReleaseEngine() == null;
        return mayCommitWrites() && isEvaluatorsPlan && database.getClusterVersion() >= ClusterVersion.TABLE_WATCHES
                ? FilteredScans.of(this).recordScan(entries, filter)
                : entries;
    }
}
