package dev.ordo.recovery.bulkimport;

import com.google.common.io.ByteSource;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.engine.Engine;
import dev.ordo.recovery.api.AdminFunction;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.sql.ast.SessionStatement.Copy;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.persistent.BulkLoader;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Builds a backup from a schema and COPY data, without a cluster. The rows pass through the SQL layer's own insert
 * path, so defaults, constraints and indexes work as in COPY, but they are written as finished table files.
 */
public final class BulkImport {
    /** Any configuration serves: a restore replaces it. */
    private static final Configuration PLACEHOLDER = new Configuration(0, List.of(new Configuration.Site(1, true, "")));

    /** For the parent rows that foreign keys look up. */
    private static final long BLOCK_CACHE_BYTES = 512 << 20;

    /**
     * The data of one table.
     *
     * @param target what follows COPY in SQL: a table, and optionally a list of its columns
     * @param options the content of COPY's option list, such as {@code FORMAT csv, HEADER}; may be empty
     */
    public record Source(String target, String options, DateOrder dateOrder, ByteSource data) {
        public Source(String target, String options, ByteSource data) {
            this(target, options, DateOrder.UNSPECIFIED, data);
        }
    }

    private final SqlEngine sqlEngine = Engine.createOfflineSqlEngine(AdminFunction.defineRefusingFunctions());
    private final long timestamp = DateTimes.fromInstant(Instant.now());
    private final Path storeDirectory;
    private final Consumer<String> progress;
    /** By table oid: whether its foreign keys are still unchecked. */
    private final Map<Integer, Boolean> importedTables = new LinkedHashMap<>();

    private long nextRowId = Long.MIN_VALUE;

    private BulkImport(Path storeDirectory, Consumer<String> progress) {
        this.storeDirectory = storeDirectory;
        this.progress = progress;
    }

    /**
     * Creates a backup in the new {@code directory}. After an error, nothing is left behind.
     *
     * @param password the password of the first user
     * @param schema DDL statements
     * @param sources loaded in this order. A table that precedes one that it refers to is read again to check its keys
     * @param progress receives a line now and then
     */
    public static Backup createBackup(
            Path directory, ScramVerifier password, String schema, List<Source> sources, Consumer<String> progress)
            throws IOException {
        return createBackup(directory, password, schema, DateOrder.UNSPECIFIED, sources, progress);
    }

    /** As above, and reads the dates in schema by schemaDateOrder. */
    public static Backup createBackup(
            Path directory,
            ScramVerifier password,
            String schema,
            DateOrder schemaDateOrder,
            List<Source> sources,
            Consumer<String> progress)
            throws IOException {
        List<Copy> copies = sources.stream().map(BulkImport::parseCopy).toList();
        return Backup.create(directory, Runtime.getRuntime().availableProcessors(), storeDirectory -> {
            BulkImport bulkImport = new BulkImport(storeDirectory, progress);
            bulkImport.createSchema(password, schema, schemaDateOrder);
            for (int index = 0; index < sources.size(); index++) {
                try (InputStream input = sources.get(index).data().openStream()) {
                    bulkImport.importTable(
                            copies.subList(index, copies.size()),
                            sources.get(index).dateOrder(),
                            input);
                }
            }
            bulkImport.checkRemainingKeys();
            progress.accept("Verifying the files");
        });
    }

    private static Copy parseCopy(Source source) {
        String options = source.options().isBlank() ? "" : " WITH (" + source.options() + ")";
        String sql = "COPY " + source.target() + " FROM STDIN" + options;
        try {
            return (Copy) Parser.parseStatement(sql).statement();
        } catch (SqlException e) {
            throw e.withContext(sql);
        }
    }

    private void createSchema(ScramVerifier password, String schema, DateOrder dateOrder) {
        try (RocksStore store = RocksStore.openOffline(storeDirectory, StoreFiles.OFFLINE_OPTIONS)) {
            Engine.createFoundingState(store, PLACEHOLDER, password.format());
            BufferedTransaction transaction = new BufferedTransaction(store.getWriter(), BlockingMode.BLOCKING);
            ImportContext context = ImportContext.createWithoutRows(timestamp);
            if (dateOrder != DateOrder.UNSPECIFIED) {
                context.setDateOrder(dateOrder);
            }
            new ImportSchema(sqlEngine, transaction, context, progress).runScript(schema);
            nextRowId = context.nextRowId();
            commit(store, transaction);
        }
    }

    /** Imports the first of remainingCopies. */
    private void importTable(List<Copy> remainingCopies, DateOrder dateOrder, InputStream input) throws IOException {
        Path workDirectory = Files.createDirectory(storeDirectory.resolveSibling("runs"));
        try (BulkLoader loader = new BulkLoader(workDirectory, storeDirectory, StoreFiles.readSeqno(storeDirectory))) {
            try (RocksStore store =
                            RocksStore.openOffline(storeDirectory, StoreOptions.createDefault(BLOCK_CACHE_BYTES));
                    Snapshot snapshot = store.acquireSnapshot()) {
                TableImport table =
                        new TableImport(sqlEngine, snapshot, remainingCopies, dateOrder, loader, timestamp, progress);
                nextRowId = table.loadRows(input, nextRowId);
                commit(store, table.finishSequences());
                table.getLeaves()
                        .forEach(leaf ->
                                importedTables.merge(leaf.oid(), table.defersForeignKeys(), Boolean::logicalOr));
            }
            loader.ingest();
        } catch (BulkLoader.DuplicateKeyException e) {
            throw describeDuplicate(e.getKey());
        }
        StoreDirectories.deleteRecursively(workDirectory);
    }

    /** Checks what a batch of rows cannot: deferrable keys, and foreign keys whose parent rows came later. */
    private void checkRemainingKeys() {
        try (RocksStore store = RocksStore.open(storeDirectory, StoreOptions.createDefault(BLOCK_CACHE_BYTES));
                Snapshot snapshot = store.acquireSnapshot()) {
            importedTables.forEach((tableOid, includesForeignKeys) -> sqlEngine.checkImportedRows(
                    tableOid,
                    includesForeignKeys,
                    new BufferedTransaction(snapshot, BlockingMode.BLOCKING),
                    ImportContext.createWithoutRows(timestamp)));
        }
    }

    private SqlException describeDuplicate(byte[] key) {
        var description = StoreFiles.readStore(
                storeDirectory,
                state -> sqlEngine.describeKey(
                        key,
                        new BufferedTransaction(state, BlockingMode.BLOCKING),
                        ImportContext.createWithoutRows(timestamp)));
        return new SqlException(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates a unique constraint of " + description.tableName())
                .withDetail("Key %s occurs more than once.".formatted(description.keyText()));
    }

    /** Applies the writes of {@code transaction}. The order state follows, since it must have the store's seqno. */
    private static void commit(RocksStore store, BufferedTransaction transaction) {
        StoreWriter writer = store.getWriter();
        writer.beginEntry(store.getPublishedSeqno() + 1);
        for (Write write : transaction.getNetWrites()) {
            if (write.value() != null) {
                writer.put(write.key(), write.value());
            } else if (write.end() != null) {
                writer.deleteRange(write.key(), write.end());
            } else {
                writer.delete(write.key());
            }
        }
        writer.publish();
        Engine.refoundState(store, PLACEHOLDER);
        store.advanceDurableLogSeqno(store.getPublishedSeqno());
    }
}
