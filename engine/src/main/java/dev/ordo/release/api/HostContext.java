package dev.ordo.release.api;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The session and the transaction in which the previous release executes a statement. Each method has the contract of its namesake in release 0.3.0's
 * {@code ExecutionContext}. Values are portable, and a sequence is its encoding in the catalog.
 */
public interface HostContext {
    enum ClaimResult {
        CLAIMED,
        CONTENDED,
        DEFERRED
    }

    record SequenceCounter(long lastValue, boolean isCalled) {}

    record ConstraintModes(@Nullable Boolean modeOfAll, Map<Integer, Boolean> modeByOid) {}

    record EscrowColumn(int tableOid, int columnId) {}

    interface CommittedSnapshot {
        HostTransaction getKeyspace();

        long getSeqno();
    }

    interface TemporaryFile {
        void append(byte[] bytes, int length);

        byte[] read(long position, int length);

        void close();
    }

    int getClusterVersion();

    String getRoleName();

    List<String> getSearchPath();

    long getTransactionTimestamp();

    long getStatementTimestamp();

    long getClockTimestamp();

    long nextRandomLong();

    long nextRowId();

    int getLastSequenceOid();

    void chargeRows(int rowCount);

    void reserveMemory(long byteCount);

    void reserveWorkingMemory(long byteCount);

    void reserveParserMemory(String text);

    long getSpillThresholdBytes();

    void reportCatalogRead();

    void reportRowTypes(List<Integer> relationOids);

    void denyReplay(String construct);

    void reportModification(boolean isOutermost);

    Runnable saveSettings();

    <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action);

    String getTimeZoneName();

    String getIntervalStyleName();

    String getDateOrderName();

    long nextSequenceValue(byte[] sequence);

    long getCurrentSequenceValue(byte @Nullable [] sequence);

    void setCurrentSequenceValue(byte[] sequence, long value);

    void reportSetval(byte[] sequence);

    boolean tryClaimSequenceValues(byte[] sequence, SequenceCounter counter);

    @Nullable
    SequenceCounter reclaimSequenceValues(byte[] previous, byte[] altered);

    @Nullable
    CommittedSnapshot openCommittedState();

    TemporaryFile createSpillFile();

    void sendNotice(String severity, PortableError notice);

    /** Offers a candidate of SKIP LOCKED. */
    ClaimResult tryClaim(byte[] rowKey, boolean allowsDeferral);

    void reportEndOfCandidates();

    boolean acquireTransactionLock(@Nullable Object[] key, boolean isShared, boolean waits);

    /** Returns the columns of the relation that are called columnNames. */
    List<@Nullable Object[]> readSiteRelation(String name, List<String> columnNames);

    @Nullable
    Object callSiteFunction(String name, Object[] arguments);

    /** Returns null unless the client has received the value of an escrow column in this transaction. */
    @Nullable
    List<EscrowColumn> findReadEscrowColumns();

    void recordEscrowChange(
            EscrowColumn column, byte[] rowKey, @Nullable BigDecimal oldValue, @Nullable BigDecimal newValue);

    ConstraintModes getConstraintModes();

    /** With hasForcedChecks, it also runs the pending checks that modes does not defer. */
    void setConstraintModes(ConstraintModes modes, boolean hasForcedChecks);

    void deferForeignKeyCheck(
            int tableOid, int foreignKeyOid, @Nullable Object[] values, @Nullable List<byte[]> rowKeys);

    void deferKeyCheck(byte[] prefix);
}
