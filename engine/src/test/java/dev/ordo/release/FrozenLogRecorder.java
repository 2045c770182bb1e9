package dev.ordo.release;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.replay.ReplayableFunctions;
import dev.ordo.testkit.GeneratedCalls;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/**
 * Writes a log for {@link FrozenReplayTest} to the path in its argument. Record a further log when a cluster version
 * extends the replayable subset, and never replace one.
 */
final class FrozenLogRecorder {
    private static final int SAMPLE_COUNT = 5;

    private FrozenLogRecorder() {}

    public static void main(String[] arguments) throws IOException {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient otherClient = cluster.connect(1);
        readParagraphs("frozen/schema.sql").forEach(otherClient::run);
        List<TestClient> clients =
                Stream.generate(() -> cluster.connect(1, "recorder")).limit(50).toList();
        for (List<String> statements : Lists.partition(listStatements(), clients.size())) {
            for (int i = 0; i < statements.size(); i++) {
                try {
                    clients.get(i).executeHeld(statements.get(i));
                } catch (SqlException e) {
                    System.err.println("skipped " + statements.get(i) + ": " + e.getMessage());
                    clients.get(i).rollback();
                }
            }
            otherClient.run("UPDATE probe SET is_replay = true");
            for (TestClient client : clients) {
                cluster.runUntil(client.startCommit()::isDone);
            }
            otherClient.run("UPDATE probe SET is_replay = false");
        }
        writeLog(cluster, Path.of(arguments[0]));
    }

    static void writeLog(VirtualCluster cluster, Path path) throws IOException {
        try (PrintStream out = new PrintStream(new GZIPOutputStream(Files.newOutputStream(path)), false, UTF_8)) {
            String foundingRows = String.join(" ", cluster.getSite(1).dumpRows(1));
            out.println(foundingRows);
            FrozenLog log = new FrozenLog(foundingRows, 0);
            for (Entry entry : cluster.listEntries()) {
                if (entry.body() instanceof Payload payload) {
                    out.println(HexFormat.of().formatHex(payload.data()) + " " + log.applyPayload(payload.data()));
                }
            }
        }
    }

    private static List<String> listStatements() throws IOException {
        Map<String, List<String>> samplesByType = new HashMap<>();
        for (String paragraph : readParagraphs("frozen/samples.txt")) {
            List<String> fields = Splitter.on(" | ").splitToList(paragraph);
            samplesByType.put(
                    fields.getFirst(),
                    fields.stream()
                            .skip(1)
                            .map(text ->
                                    text.startsWith("ROW") ? text : "'%s'::\"%s\"".formatted(text, fields.getFirst()))
                            .toList());
        }
        List<String> queries = new ArrayList<>();
        for (FunctionDefinition overload : GeneratedCalls.listOverloads()) {
            for (int sample = 0; sample < SAMPLE_COUNT && ReplayableFunctions.findCost(overload) != null; sample++) {
                List<String> values = new ArrayList<>();
                for (String type : GeneratedCalls.listArgumentTypes(overload)) {
                    List<String> samples = samplesByType.get(type);
                    values.add(samples.get((sample + values.size() * (sample / 2)) % samples.size()));
                }
                queries.add(GeneratedCalls.formatQuery(overload, values));
            }
        }
        List<String> types = samplesByType.keySet().stream().sorted().toList();
        for (String source : types) {
            for (String target : types) {
                samplesByType.get(source).forEach(value -> queries.add("SELECT %s::\"%s\"".formatted(value, target)));
            }
        }
        queries.addAll(readParagraphs("frozen/queries.sql"));
        List<String> statements = new ArrayList<>(readParagraphs("frozen/statements.sql"));
        queries.stream()
                .distinct()
                .map(
                        "UPDATE probe SET result = CASE WHEN is_replay THEN (SELECT string_agg(v::text, ';') FROM (%s) q(v)) END"
                                ::formatted)
                .forEach(statements::add);
        return statements;
    }

    private static List<String> readParagraphs(String name) throws IOException {
        return Splitter.on("\n\n").trimResults().splitToList(Resources.toString(Resources.getResource(name), UTF_8));
    }
}
