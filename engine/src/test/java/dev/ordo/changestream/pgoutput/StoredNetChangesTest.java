package dev.ordo.changestream.pgoutput;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.release.FrozenLog;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.3.0 stored migrations as net changes with markers. It wrote this test's log from {@code migrations.sql}, and sent the
 * messages that the text files describe.
 */
class StoredNetChangesTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/frozen/net-changes");

    @ParameterizedTest
    @ValueSource(strings = {"everything", "listed"})
    void storesAndSendsWhatThatReleaseDid(String publicationName) throws IOException {
        List<String> lines;
        try (InputStream in = new GZIPInputStream(Files.newInputStream(DIRECTORY.resolve("migrations.log.gz")))) {
            lines = new String(in.readAllBytes(), UTF_8).lines().toList();
        }
        FrozenLog log = new FrozenLog(lines.getFirst(), 0);
        for (String line : lines.subList(1, lines.size())) {
            assertThat(line).endsWith(" " + log.applyPayload(HexFormat.of().parseHex(line, 0, line.indexOf(' '))));
        }
        try (Snapshot snapshot = log.store.acquireSnapshot()) {
            assertThat(readStream(snapshot, publicationName))
                    .isEqualTo(Files.readAllLines(DIRECTORY.resolve(publicationName + ".txt")));
        }
    }

    private static List<String> readStream(Snapshot snapshot, String publicationName) {
        List<String> messages = new ArrayList<>();
        PgOutputDecoder decoder = new PgOutputDecoder(true);
        TransactionEncoder encoder = new TransactionEncoder(
                new ReplicationCommand.StartReplication("slot", 0, List.of(publicationName), false, true, true),
                ConstantContext.INSTANCE,
                data -> messages.add(decoder.decodeXLogData(data.toByteArray())));
        Catalog catalog = new CatalogStore(List.of()).load(new BufferedTransaction(snapshot, BlockingMode.BLOCKING));
        try (Cursor parts = StreamLog.scanParts(snapshot, 0)) {
            while (parts.next()) {
                StreamLog.Part part = StreamLog.Part.read(parts);
                encoder.encodePart(
                        part,
                        new RelationCache.Source(snapshot, catalog, part.transactionStart()),
                        SlotTable.read(snapshot).getSlot("slot"),
                        _ -> {});
            }
        }
        messages.removeIf(Objects::isNull);
        return messages;
    }
}
