package dev.ordo.release;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that earlier releases have written keep their outcomes and digests. If a test here fails, gate the change by a new cluster version. */
class FrozenReplayTest {
    private static final Path LOG_DIRECTORY = Path.of("src/test/resources/frozen");

    private static List<String> readLines() throws IOException {
        return readLines(LOG_DIRECTORY.resolve("cluster-version-2.log.gz"));
    }

    static List<String> readLines(Path logPath) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(logPath))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }

    /** Applies the log at clusterVersion, with each occurrence of text replaced by replacement, which is as long. */
    private static void applyEditedLog(int clusterVersion, String text, String replacement) throws IOException {
        List<String> lines = readLines();
        FrozenLog log = new FrozenLog(lines.getFirst(), clusterVersion);
        for (String line : lines.subList(1, lines.size())) {
            ByteWriter messages = new ByteWriter();
            for (Message message : MessageCodec.decodeBatch(HexFormat.of().parseHex(line, 0, line.indexOf(' ')))
                    .messages()) {
                if (!(message instanceof Message.Lease)) {
                    messages.writeBytes(
                            new String(MessageCodec.encodeMessage(message).toByteArray(), ISO_8859_1)
                                    .replace(text, replacement)
                                    .getBytes(ISO_8859_1));
                }
            }
            log.applyPayload(MessageCodec.encodeBatch(0, messages));
        }
    }

    private static void checkLog(List<String> lines, int clusterVersion) {
        FrozenLog log = new FrozenLog(lines.getFirst(), clusterVersion);
        for (String line : lines.subList(1, lines.size())) {
            List<String> fields = Splitter.on(' ').limit(2).splitToList(line);
            byte[] payload = HexFormat.of().parseHex(fields.getFirst());
            assertThat(log.applyPayload(payload))
                    .as(() -> describePayload(payload))
                    .isEqualTo(fields.getLast());
        }
    }

    private static String describePayload(byte[] payload) {
        byte[] message = MessageCodec.encodeMessage(
                        MessageCodec.decodeBatch(payload).messages().getFirst())
                .toByteArray();
        return new String(message, ISO_8859_1).replaceAll("\\P{Print}+", " ");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void reproducesTheRecordedOutcomesAndDigests(int clusterVersion) throws IOException {
        List<String> lines = readLines();
        assertThat(lines).filteredOn(line -> line.endsWith(",replayed")).hasSizeGreaterThan(2000);
        checkLog(lines, clusterVersion);
    }

    static Stream<Path> listScriptLogs() throws IOException {
        return Streams.concat(
                MoreFiles.listFiles(LOG_DIRECTORY.resolve("cluster-version-3")).stream(),
                MoreFiles.listFiles(LOG_DIRECTORY.resolve("cluster-version-4")).stream(),
                MoreFiles.listFiles(LOG_DIRECTORY.resolve("cluster-version-5")).stream());
    }

    /** {@link FrozenScriptRecorder} wrote these logs with the code of their releases, wrong results included. */
    @ParameterizedTest
    @MethodSource("listScriptLogs")
    void reproducesTheOutcomesAndDigestsOfTheReleases(Path logPath) throws IOException {
        checkLog(readLines(logPath), 0);
    }

    @Test
    void stopsAtAReplayOfClusterVersion1() {
        assertThatThrownBy(() -> applyEditedLog(1, "", ""))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("clusterVersion=1", "ordo_set_replay(false)");
    }

    @Test
    void stopsWhereTheEarlierReleaseMayHaveCommitted() throws IOException {
        assertThatThrownBy(() -> applyEditedLog(2, "reverse", "initcap"))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("clusterVersion=2", "initcap(text)", "ordo_set_replay(false)");
        applyEditedLog(3, "reverse", "initcap");
    }

    @Test
    void keepsTheAllowList() throws IOException {
        assertThat(Resources.asByteSource(Resources.getResource("dev/ordo/sql/replay/replayable-functions.txt"))
                        .hash(Hashing.crc32c()))
                .hasToString("2d95d898");
    }

    @Test
    void keepsTheTimeZoneRules() {
        Hasher hasher = Hashing.crc32c().newHasher();
        for (String id : DateTimeZone.getAvailableIDs()) {
            DateTimeZone zone = DateTimeZone.forID(id);
            hasher.putString(id, UTF_8);
            long millis = -5_000_000_000_000L;
            for (int i = 0; i < 400; i++) {
                hasher.putLong(millis).putInt(zone.getOffset(millis));
                millis = zone.nextTransition(millis);
            }
        }
        assertThat(hasher.hash()).hasToString("2c6007b8");
    }
}
