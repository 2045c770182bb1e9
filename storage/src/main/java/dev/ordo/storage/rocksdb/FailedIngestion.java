package dev.ordo.storage.rocksdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.StringAppendOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Undoes an ingestion whose MANIFEST record was written but not synced. RocksDB deletes the files of such an ingestion, although
 * the next open can read that record. The flush has failed, so the log still has its entries.
 */
final class FailedIngestion {
    private static final Logger LOG = LoggerFactory.getLogger(FailedIngestion.class);

    private FailedIngestion() {}

    /** Returns the closed store in directory to its state before a failed ingestion. It changes nothing after any other damage. */
    static void rollBack(Path directory) throws RocksDBException, IOException {
        if (!Files.exists(RocksFiles.getCurrentFile(directory))) {
            return;
        }
        List<LiveFileMetaData> files;
        try (RocksResources resources = new RocksResources()) {
            ColumnFamilyOptions options = resources
                    .register(new ColumnFamilyOptions())
                    .setMergeOperator(resources.register(new StringAppendOperator("")));
            List<ColumnFamilyHandle> families = new ArrayList<>();
            RocksDB db = resources.register(RocksDB.openReadOnly(
                    resources.createDatabaseOptions().setParanoidChecks(false),
                    directory.toString(),
                    List.of(
                            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options),
                            new ColumnFamilyDescriptor(StoreMetadata.FAMILY_NAME, options)),
                    families));
            families.forEach(resources::register);
            files = listIngestedFiles(directory, db, families.get(1));
        } catch (RocksDBException e) {
            // A crash during the store's creation leaves no metadata family, and so no ingestion either.
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.InvalidArgument) {
                return;
            }
            throw e;
        }
        if (!files.isEmpty()) {
            ManifestFile.appendDeletions(directory, files);
            LOG.warn(
                    "The store in directory={} returns to its state before a failed flush, without the files {}",
                    directory,
                    files.stream().map(LiveFileMetaData::fileName).toList());
        }
    }

    /** Returns the files from the first missing one on, if they all follow the last complete flush. */
    private static List<LiveFileMetaData> listIngestedFiles(Path directory, RocksDB db, ColumnFamilyHandle metadata)
            throws RocksDBException, IOException {
        List<LiveFileMetaData> files = db.getLiveFilesMetaData();
        long firstSequenceNumber = Long.MAX_VALUE;
        for (LiveFileMetaData file : files) {
            if (isMissing(Path.of(directory.toString(), file.fileName()))) {
                firstSequenceNumber = Math.min(firstSequenceNumber, file.smallestSeqno());
            }
        }
        if (firstSequenceNumber == Long.MAX_VALUE || !LastWrite.precedes(db, metadata, firstSequenceNumber)) {
            return List.of();
        }
        List<LiveFileMetaData> laterFiles = new ArrayList<>();
        for (LiveFileMetaData file : files) {
            if (file.largestSeqno() >= firstSequenceNumber) {
                // An ingested file has one sequence number.
                if (file.smallestSeqno() != file.largestSeqno()
                        || !Arrays.equals(file.columnFamilyName(), RocksDB.DEFAULT_COLUMN_FAMILY)) {
                    return List.of();
                }
                laterFiles.add(file);
            }
        }
        return laterFiles;
    }

    /** Unlike {@link Files#exists}, it throws if it cannot tell. */
    private static boolean isMissing(Path file) throws IOException {
        try {
            Files.size(file);
            return false;
        } catch (NoSuchFileException _) {
            return true;
        }
    }
}
