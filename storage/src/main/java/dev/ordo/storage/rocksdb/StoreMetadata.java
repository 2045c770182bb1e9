package dev.ordo.storage.rocksdb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.table.RowFormat;
import java.io.IOException;
import java.util.Objects;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The column family with the format version, the applied seqno, the {@link StoredModels}, the {@link LoadSeqnos} and the {@link LastWrite}. For one
 * thread at a time.
 */
final class StoreMetadata {
    static final byte[] FAMILY_NAME = "metadata".getBytes(US_ASCII);

    /**
     * The key of a hidden row with the seqno of the last ingested file. RocksDB cannot ingest a file and change the metadata
     * atomically, so after a crash this row can be the later one.
     */
    static final byte[] SEQNO_ROW_KEY = "\0\0\0ordo/ingested_seqno".getBytes(US_ASCII);

    static final int PLAIN_FORMAT_VERSION = 1;

    /** The version of a store that has a model, and so may have compressed values. */
    static final int COMPRESSED_FORMAT_VERSION = 2;

    /** The version of a store that may have the row at {@link #SEQNO_ROW_KEY}, and rows in fragments. */
    static final int DIRECT_FLUSH_FORMAT_VERSION = 3;

    private static final byte[] FORMAT_VERSION_KEY = "format_version".getBytes(US_ASCII);
    private static final byte[] SEQNO_KEY = "applied_seqno".getBytes(US_ASCII);

    private static final byte[] LOAD_SEQNOS_KEY = "load_seqnos".getBytes(US_ASCII);

    final ColumnFamilyHandle family;
    private final RocksDB db;
    private final StoredModels models;
    private final LoadSeqnos loadSeqnos;

    /** 0 in a new directory. */
    private int formatVersion;

    private int savedModelCount;
    private int savedLoadCount;

    /** Loads the stored models into {@code models}. */
    StoreMetadata(RocksDB db, ColumnFamilyHandle family, StoredModels models, LoadSeqnos loadSeqnos, boolean mayBeNew)
            throws RocksDBException, IOException {
        this.db = db;
        this.family = family;
        this.models = models;
        this.loadSeqnos = loadSeqnos;
        byte[] stored = db.get(family, FORMAT_VERSION_KEY);
        formatVersion = stored == null ? 0 : Ints.fromByteArray(stored);
        if (stored == null
                ? !mayBeNew
                : formatVersion < PLAIN_FORMAT_VERSION || formatVersion > DIRECT_FLUSH_FORMAT_VERSION) {
            throw new IOException("formatVersion=%s is not supported; this release reads up to formatVersion=%d"
                    .formatted(stored == null ? "none" : formatVersion, DIRECT_FLUSH_FORMAT_VERSION));
        }
        models.loadModels(db, family);
        savedModelCount = models.getCount();
        loadSeqnos.addSerialized(Objects.requireNonNullElse(db.get(family, LOAD_SEQNOS_KEY), new byte[0]));
        savedLoadCount = loadSeqnos.getCount();
    }

    /** Returns whether all models and load seqnos, and a format version of at least {@code minVersion}, are written. */
    boolean isSaved(int minVersion) {
        return formatVersion >= minVersion
                && savedModelCount == models.getCount()
                && savedLoadCount == loadSeqnos.getCount();
    }

    /**
     * Adds the new models and load seqnos, and a format version of at least {@code minVersion}, to {@code batch}.
     *
     * @return the action to run once the batch is written
     */
    Runnable addFormat(WriteBatch batch, int minVersion) throws RocksDBException {
        int modelCount = models.addToBatch(savedModelCount, family, batch);
        int version = Ints.max(formatVersion, minVersion, modelCount > 0 ? COMPRESSED_FORMAT_VERSION : 0);
        batch.put(family, FORMAT_VERSION_KEY, Ints.toByteArray(version));
        int loadCount = loadSeqnos.getCount();
        if (loadCount > savedLoadCount) {
            batch.put(family, LOAD_SEQNOS_KEY, loadSeqnos.serialize());
        }
        return () -> {
            savedLoadCount = loadCount;
            savedModelCount = modelCount;
            formatVersion = version;
        };
    }

    /** Ends {@code batch} with the record that the rows are the state at {@code seqno}. */
    void addSeqno(WriteBatch batch, long seqno) throws RocksDBException {
        batch.put(family, SEQNO_KEY, Longs.toByteArray(seqno));
        LastWrite.addToBatch(db, family, batch, seqno);
    }

    boolean hasLastWrite() throws RocksDBException {
        return db.get(family, LastWrite.KEY) != null;
    }

    /** Returns the seqno of the state on disk. */
    long readFlushedSeqno() throws RocksDBException {
        try (ReadOptions persisted = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
            byte[] stored = db.get(family, persisted, SEQNO_KEY);
            byte[] row = formatVersion < DIRECT_FLUSH_FORMAT_VERSION || LastWrite.isLatest(db, family, persisted)
                    ? null
                    : db.get(persisted, SEQNO_ROW_KEY);
            return Math.max(
                    stored == null ? 0 : Longs.fromByteArray(stored), row == null ? 0 : RowFormat.decodeHidden(row));
        }
    }
}
