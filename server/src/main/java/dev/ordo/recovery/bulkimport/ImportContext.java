package dev.ordo.recovery.bulkimport;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.StateMachine;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The session of one thread of an offline import: the first user's, in UTC. */
final class ImportContext implements ExecutionContext {
    static final List<String> SEARCH_PATH = List.of("public");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final long timestamp;
    private DateOrder dateOrder = DateOrder.MDY;
    private final ToLongFunction<Sequence> sequences;
    private final DeferredConstraints deferredConstraints = new DeferredConstraints();
    private long nextRowId;
    private List<String> searchPath = SEARCH_PATH;

    /** Creates a context whose row ids count up from {@code firstRowId}. A running cluster uses only positive ones. */
    ImportContext(long timestamp, long firstRowId, ToLongFunction<Sequence> sequences) {
        this.timestamp = timestamp;
        this.nextRowId = firstRowId;
        this.sequences = sequences;
    }

    /** Creates a context for the schema and for parsing, where no row is stored. */
    static ImportContext createWithoutRows(long timestamp) {
        return new ImportContext(timestamp, Long.MIN_VALUE, _ -> {
            throw SqlException.unsupported("nextval in the schema of an import");
        });
    }

    @Override
    public String getRoleName() {
        return StateMachine.FIRST_USER_NAME;
    }

    @Override
    public List<String> getSearchPath() {
        return searchPath;
    }

    void setSearchPath(List<String> newSearchPath) {
        searchPath = newSearchPath;
    }

    void setDateOrder(DateOrder newDateOrder) {
        dateOrder = newDateOrder;
    }

    @Override
    public DateOrder getDateOrder() {
        return dateOrder;
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return SqlTimeZone.UTC;
    }

    @Override
    public long getTransactionTimestamp() {
        return timestamp;
    }

    @Override
    public long getStatementTimestamp() {
        return timestamp;
    }

    @Override
    public long getClockTimestamp() {
        return DateTimes.fromInstant(Instant.now());
    }

    @Override
    public long nextRandomLong() {
        return RANDOM.nextLong();
    }

    @Override
    public long nextRowId() {
        return nextRowId++;
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        return sequences.applyAsLong(sequence);
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        throw SqlException.unsupported("currval or lastval in an import");
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        throw SqlException.unsupported("setval in an import");
    }

    @Override
    public void chargeRows(int rowCount) {
        // An import has no budget.
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        // An import has no client.
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        return deferredConstraints;
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        throw SqlException.unsupported(name + " in an import");
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        throw SqlException.unsupported(name + " in an import");
    }
}
