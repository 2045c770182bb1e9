package dev.ordo.statemachine.request;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The final outcomes of request ids. Rows are grouped in generations that each span the retention time, and the
 * generation before the last is deleted as one range. An id is thus remembered for one to two retention times. {@link TimedRequestIds}
 * have rows of their own.
 */
public final class RequestTable {
    private static final int MAX_REQUEST_ID_BYTES = 256;

    /** Its {@link StoredResult} follows. */
    private static final byte[] COMMITTED = {1};

    private static final byte[] ABORTED = {0};

    /** An attempt has ended without a write. The id is still unused, but the attempts with an earlier snapshot must not commit. */
    private static final byte[] FENCE = {2};

    private RequestTable() {}

    /** Returns the identity of a user's request id. */
    public static byte[] createRequestKey(String userName, String requestId) {
        byte[] id = requestId.getBytes(StandardCharsets.UTF_8);
        if (id.length > MAX_REQUEST_ID_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "request id is too long: bytes=%d exceeds maxBytes=%d".formatted(id.length, MAX_REQUEST_ID_BYTES));
        }
        return new ByteWriter().writeString(userName).writeBytes(id).toByteArray();
    }

    /**
     * One key under which an attempt's id may have an outcome.
     *
     * @param lastSeqno later rows belong to another owner
     * @param isOfRole whether it belongs to the role that the attempt runs as, and not only to its user
     */
    public record OwnerKey(byte[] requestKey, long lastSeqno, boolean isOfRole) {}

    /** Returns null unless key has a commit whose error depends on the role or the settings of the attempt that meets it. */
    public static @Nullable StoredResult findScopedCommit(StoreReader state, OwnerKey key, BlockingMode mode) {
        VersionedValue row = findRow(state, ClusterRecord.read(state, mode), key.requestKey(), mode);
        if (row == null || row.seqno() > key.lastSeqno() || row.value()[0] != COMMITTED[0]) {
            return null;
        }
        StoredResult result = StoredResult.decode(row.value());
        return result.hasOtherRole() || result.settingsHash() != 0 ? result : null;
    }

    /**
     * Returns the error for an attempt that began at snapshotSeqno, if one of keys has a final outcome or a later fence; else null.
     *
     * @param settingsHash yields the attempt's {@link StoredResult#settingsHash}
     */
    public static @Nullable SqlException findRefusal(
            StoreReader state, List<OwnerKey> keys, long snapshotSeqno, LongSupplier settingsHash, BlockingMode mode) {
        return findRefusal(state, ClusterRecord.read(state, mode), keys, snapshotSeqno, settingsHash, mode);
    }

    public static @Nullable SqlException findRefusal(StoreReader state, ClusterRecord record, Message.Commit commit) {
        if (commit.requestKey() == null) {
            return null;
        }
        SqlException refusal = findRefusal(
                state,
                record,
                listOwnerKeys(commit),
                commit.snapshotSeqno(),
                () -> StoredResult.getSettingsHash(commit),
                BlockingMode.BLOCKING);
        return refusal != null ? refusal : findExpiredCommitError(state, record, commit);
    }

    /** Returns OD003 if the id of commit, which has no final row, has committed before its retention. */
    private static @Nullable SqlException findExpiredCommitError(
            StoreReader state, ClusterRecord record, Message.Commit commit) {
        if (record.requestGeneration < 2 || record.getClusterVersion() < ClusterVersion.SECOND_CORRECTIONS) {
            return null;
        }
        for (byte[] requestKey : getRequestKeys(commit)) {
            if (TimedRequestIds.findRowKey(requestKey) == null && RequestFilter.hasFingerprint(state, requestKey)) {
                return new SqlException(
                                SqlState.REQUEST_EXPIRED,
                                "a transaction with this ordo.request_id has already committed, and its result has expired")
                        .withHint("Give each request its own id.");
            }
        }
        return null;
    }

    private static List<OwnerKey> listOwnerKeys(Message.Commit commit) {
        List<byte[]> keys = getRequestKeys(commit);
        List<OwnerKey> ownerKeys = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            ownerKeys.add(new OwnerKey(keys.get(index), Long.MAX_VALUE, index == keys.size() - 1));
        }
        return ownerKeys;
    }

    private static @Nullable SqlException findRefusal(
            StoreReader state,
            ClusterRecord record,
            List<OwnerKey> keys,
            long snapshotSeqno,
            LongSupplier settingsHash,
            BlockingMode mode) {
        SqlException firstRefusal = null;
        for (OwnerKey key : keys) {
            SqlException refusal = findRefusal(state, record, key, snapshotSeqno, settingsHash, mode);
            if (refusal != null && key.isOfRole() && refusal.state() == SqlState.DUPLICATE_REQUEST) {
                return refusal;
            }
            firstRefusal = firstRefusal != null ? firstRefusal : refusal;
        }
        return firstRefusal;
    }

    private static @Nullable SqlException findRefusal(
            StoreReader state,
            ClusterRecord record,
            OwnerKey key,
            long snapshotSeqno,
            LongSupplier settingsHash,
            BlockingMode mode) {
        byte[] requestKey = key.requestKey();
        long lastSeqno = key.lastSeqno();
        VersionedValue row = findRow(state, record, requestKey, mode);
        if (row == null || row.seqno() > lastSeqno) {
            // A former name of a role says nothing about the rows under its present one.
            return lastSeqno == Long.MAX_VALUE ? findExpiryError(state, requestKey, mode) : null;
        }
        if (!isFinal(row)) {
            return row.seqno() <= snapshotSeqno
                    ? null
                    : new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "transaction aborted: another attempt with this ordo.request_id has ended without a write, at seqno="
                                    + row.seqno());
        }
        return row.value()[0] == COMMITTED[0]
                ? createDuplicateError(row, key, settingsHash)
                : new SqlException(
                                SqlState.REQUEST_ABORTED,
                                "this ordo.request_id was resolved as aborted, at seqno=" + row.seqno())
                        .withHint("Retry with a new request id.");
    }

    /** Only an attempt with the role and the settings of the commit gets its result, because a policy may hide it from any other. */
    private static SqlException createDuplicateError(VersionedValue row, OwnerKey key, LongSupplier settingsHash) {
        StoredResult result = StoredResult.decode(row.value());
        if (result.hasOtherRole() && !key.isOfRole()) {
            // OD001 would tell one tenant of a pool that its request has committed, because another's has.
            return new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "this user has committed this ordo.request_id as another role, at seqno=" + row.seqno())
                    .withHint("Give each request its own id, and retry a request with the role of its first attempt.");
        }
        SqlException error = new SqlException(
                SqlState.DUPLICATE_REQUEST,
                "a transaction with this ordo.request_id has already committed, at seqno=" + row.seqno());
        if (result.text().isEmpty()) {
            return error;
        }
        return key.isOfRole() && !result.hasOtherRole() && result.settingsHash() == settingsHash.getAsLong()
                ? error.withDetail("result=" + result.text())
                : error.withHint("Its result is shown only with the role and the custom settings that it ran with.");
    }

    /** Returns whether state still has the row of a commit with requestKey, at lastSeqno or earlier. */
    public static boolean isCommitted(StoreReader state, ClusterRecord record, byte[] requestKey, long lastSeqno) {
        VersionedValue row = findRow(state, record, requestKey, BlockingMode.BLOCKING);
        return row != null && row.seqno() <= lastSeqno && row.value()[0] == COMMITTED[0];
    }

    /** Returns whether requestKey may have committed so long ago that its row is gone. */
    public static boolean mayHaveExpired(StoreReader state, ClusterRecord record, byte[] requestKey) {
        return record.requestGeneration >= 2
                && findTimedKey(state, requestKey) == null
                && !isFinal(findRow(state, record, requestKey, BlockingMode.BLOCKING))
                && RequestFilter.mayContain(state, requestKey);
    }

    /** Returns the age up to which every commit has its row. It trails a retention that was raised lately. */
    public static long getRetainedSeconds(StoreReader state, ClusterRecord record) {
        VersionedValue horizon = state.get(getHorizonKey(record), BlockingMode.BLOCKING);
        long retainedMillis =
                record.getOrderedTimeMillis() - (horizon == null ? 0 : Longs.fromByteArray(horizon.value()));
        return Math.min(record.requestRetentionSeconds, TimeUnit.MILLISECONDS.toSeconds(retainedMillis));
    }

    /** Returns the key of the row with the previous generation's start time. No request key is empty. */
    private static byte[] getHorizonKey(ClusterRecord record) {
        return getKey(record.requestGeneration, new byte[0]);
    }

    public static void recordCommit(StoreWriter writer, ClusterRecord record, Message.Commit commit, Outcome outcome) {
        if (commit.requestKey() == null) {
            return;
        }
        boolean isCorrected = record.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS;
        for (OwnerKey key : listOwnerKeys(commit)) {
            byte[] requestKey = key.requestKey();
            boolean hasOtherRole = isCorrected && !key.isOfRole();
            byte[] result = new StoredResult(
                            hasOtherRole,
                            StoredResult.getSettingsHash(commit),
                            hasOtherRole ? StoredResult.getLookupOids(commit) : List.of(),
                            RequestResult.getFinalText(commit, outcome))
                    .encode();
            if (putRow(writer, record, requestKey, Bytes.concat(COMMITTED, result))
                    && record.getClusterVersion() >= ClusterVersion.COMMIT_GUARDS) {
                RequestFilter.add(writer, requestKey, isCorrected);
            }
        }
    }

    /** Records that commit has ended without a write. */
    public static void recordFence(StoreWriter writer, ClusterRecord record, Message.Commit commit) {
        for (byte[] requestKey : getRequestKeys(commit)) {
            putRow(writer, record, requestKey, FENCE);
        }
    }

    private static boolean isFinal(@Nullable VersionedValue row) {
        return row != null && row.value()[0] != FENCE[0];
    }

    private static List<byte[]> getRequestKeys(Message.Commit commit) {
        byte[] userKey = commit.requestKey();
        byte[] roleKey = commit.guards().roleRequestKey();
        return userKey == null ? List.of() : roleKey == null ? List.of(userKey) : List.of(userKey, roleKey);
    }

    /** Answers whether the request has committed, and bars it otherwise. */
    public static Outcome resolve(StoreWriter writer, ClusterRecord record, byte[] requestKey) {
        VersionedValue row = findRow(writer, record, requestKey, BlockingMode.BLOCKING);
        if (!isFinal(row)) {
            SqlException expiry = findExpiryError(writer, requestKey, BlockingMode.BLOCKING);
            if (expiry != null) {
                return new Outcome.Failed(expiry);
            }
            putRow(writer, record, requestKey, ABORTED);
        }
        return new Outcome.Answer(row != null && row.value()[0] == COMMITTED[0]);
    }

    /** Returns whether the id is opaque. */
    private static boolean putRow(StoreWriter writer, ClusterRecord record, byte[] requestKey, byte[] value) {
        byte[] timedKey = findTimedKey(writer, requestKey);
        writer.put(timedKey != null ? timedKey : getKey(record.requestGeneration, requestKey), value);
        return timedKey == null;
    }

    private static byte @Nullable [] findTimedKey(StoreReader state, byte[] requestKey) {
        byte[] key = TimedRequestIds.findRowKey(requestKey);
        return key != null && TimedRequestIds.read(state, BlockingMode.BLOCKING) != null ? key : null;
    }

    private static @Nullable SqlException findExpiryError(StoreReader state, byte[] requestKey, BlockingMode mode) {
        byte[] key = TimedRequestIds.findRowKey(requestKey);
        TimedRequestIds timedIds = key == null ? null : TimedRequestIds.read(state, mode);
        return key == null || timedIds == null ? null : timedIds.findExpiryError(key);
    }

    /** Starts a new generation if the current one spans the retention time. */
    public static void expire(StoreWriter writer, ClusterRecord record) {
        TimedRequestIds timedIds = TimedRequestIds.read(writer, BlockingMode.BLOCKING);
        if (timedIds != null) {
            timedIds.expireRows(writer, record);
        } else if (record.getClusterVersion() >= ClusterVersion.TIMED_REQUEST_IDS) {
            TimedRequestIds.enable(writer, record.requestGeneration);
        }
        long nowMillis = record.getOrderedTimeMillis();
        if (record.requestGenerationStartMillis == 0) {
            record.requestGenerationStartMillis = nowMillis;
        }
        if (nowMillis - record.requestGenerationStartMillis
                >= TimeUnit.SECONDS.toMillis(record.requestRetentionSeconds)) {
            writer.deleteRange(getKey(0, new byte[0]), getKey(record.requestGeneration, new byte[0]));
            record.requestGeneration++;
            if (record.getClusterVersion() >= ClusterVersion.COMMIT_GUARDS) {
                writer.put(getHorizonKey(record), Longs.toByteArray(record.requestGenerationStartMillis));
            }
            record.requestGenerationStartMillis = nowMillis;
        }
    }

    public static void prefetch(Store store, int generation, Message.Commit commit) {
        for (byte[] requestKey : getRequestKeys(commit)) {
            byte[] timedKey = TimedRequestIds.findRowKey(requestKey);
            if (timedKey != null) {
                store.prefetch(timedKey);
                try (Snapshot latest = store.acquireSnapshot()) {
                    if (!mayHaveOpaqueRow(latest, generation, BlockingMode.BLOCKING)) {
                        continue;
                    }
                }
            }
            store.prefetch(RequestFilter.getBlockKey(requestKey));
            store.prefetch(getKey(generation, requestKey));
            if (generation > 0) {
                store.prefetch(getKey(generation - 1, requestKey));
            }
        }
    }

    private static @Nullable VersionedValue findRow(
            StoreReader state, ClusterRecord record, byte[] requestKey, BlockingMode mode) {
        int generation = record.requestGeneration;
        byte[] timedKey = TimedRequestIds.findRowKey(requestKey);
        if (timedKey != null) {
            VersionedValue timedRow = state.get(timedKey, mode);
            if (timedRow != null || !mayHaveOpaqueRow(state, generation, mode)) {
                return timedRow;
            }
        }
        VersionedValue row = state.get(getKey(generation, requestKey), mode);
        return row != null || generation == 0 ? row : state.get(getKey(generation - 1, requestKey), mode);
    }

    /** Returns whether a timed id may have a row from before the upgrade. */
    private static boolean mayHaveOpaqueRow(StoreReader state, int generation, BlockingMode mode) {
        TimedRequestIds timedIds = TimedRequestIds.read(state, mode);
        return timedIds == null || generation <= timedIds.lastOpaqueGeneration();
    }

    /** Returns the user names under which state has rows. It takes one seek for each. */
    public static Set<String> listUserNames(StoreReader state, BlockingMode mode) {
        Set<String> names = new TreeSet<>();
        int lastGeneration = ClusterRecord.read(state, mode).requestGeneration;
        for (int generation = Math.max(0, lastGeneration - 1); generation <= lastGeneration; generation++) {
            byte[] end = getKey(generation + 1, new byte[0]);
            byte[] start = getKey(generation, new byte[1]); // After the horizon's row.
            while (true) {
                try (Cursor rows = state.scan(start, end, false, mode)) {
                    if (!rows.next()) {
                        break;
                    }
                    String name = new ByteReader(decodeRequestKey(rows.getKey())).readString();
                    names.add(name);
                    start = KeyCodec.getPrefixEnd(getKey(generation, createRequestKey(name, "")));
                }
            }
        }
        return names;
    }

    /** Returns the seqno at which requestKey has committed, or 0 if state has no such row. */
    public static long findCommitSeqno(StoreReader state, byte[] requestKey, BlockingMode mode) {
        VersionedValue row = findRow(state, ClusterRecord.read(state, mode), requestKey, mode);
        return row != null && row.value()[0] == COMMITTED[0] ? row.seqno() : 0;
    }

    private static byte[] decodeRequestKey(byte[] key) {
        return Arrays.copyOfRange(key, getKey(0, new byte[0]).length, key.length);
    }

    /** Returns the request key of a stored row, or null unless it records a commit. */
    static byte @Nullable [] findCommittedRequestKey(byte[] key, byte[] value) {
        return value[0] == COMMITTED[0] ? decodeRequestKey(key) : null;
    }

    private static byte[] getKey(int generation, byte[] requestKey) {
        return SystemKeys.begin(SystemKeys.REQUEST)
                .writeInt(generation)
                .writeBytes(requestKey)
                .toByteArray();
    }
}
