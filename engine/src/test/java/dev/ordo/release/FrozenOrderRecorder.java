package dev.ordo.release;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.EntryCodec;
import dev.ordo.broadcast.wire.WireWriter;
import dev.ordo.testkit.VirtualCluster;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Records the order of each {@link VirtualCluster} of a test for {@link FrozenOrderTest}, in one file for each test class. Unlike a
 * script, a test has several sites, and so covers locks, builds, spills and faults.
 *
 * <p>An order has a line with {@link #HEADER} and the test's name, one with the founding rows, one for each entry with its
 * outcomes, and one with the hash of the final rows.
 */
public final class FrozenOrderRecorder implements AfterEachCallback {
    static final String HEADER = "test ";

    private static final String OUTPUT_DIRECTORY = System.getProperty("ordo.frozenOrderDirectory");
    private static final long MAX_ORDER_BYTES = 2 << 20;
    private static final Map<VirtualCluster, String> foundingRowsByCluster = new LinkedHashMap<>();

    public static void registerCluster(VirtualCluster cluster) {
        if (OUTPUT_DIRECTORY != null) {
            foundingRowsByCluster.put(
                    cluster, String.join(" ", cluster.getSite(1).dumpRows(1)));
        }
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        Map<VirtualCluster, String> foundingRows = new LinkedHashMap<>(foundingRowsByCluster);
        foundingRowsByCluster.clear();
        for (VirtualCluster cluster : foundingRows.keySet()) {
            if (cluster.getOrderedByteCount() <= MAX_ORDER_BYTES) {
                appendLines(
                        Path.of(OUTPUT_DIRECTORY, context.getRequiredTestClass().getSimpleName() + ".order.gz"),
                        formatOrder(context.getRequiredTestMethod().getName(), foundingRows.get(cluster), cluster));
            }
        }
    }

    private static List<String> formatOrder(String testName, String foundingRows, VirtualCluster cluster) {
        List<String> lines = new ArrayList<>(List.of(HEADER + testName, foundingRows));
        FrozenLog log = new FrozenLog(foundingRows, 0, List.of());
        for (Entry entry : cluster.listEntries()) {
            WireWriter writer = new WireWriter(256);
            EntryCodec.writeEntry(writer, entry);
            lines.add(HexFormat.of().formatHex(writer.toByteArray()) + " " + log.applyEntry(entry));
        }
        lines.add(log.computeRowHash());
        return lines;
    }

    private static void appendLines(Path path, List<String> lines) throws IOException {
        try (PrintStream out = new PrintStream(
                new GZIPOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)),
                false,
                UTF_8)) {
            lines.forEach(out::println);
        }
    }
}
