package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.EntryCodec;
import dev.ordo.broadcast.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The orders that {@link FrozenOrderRecorder} wrote with a release keep their outcomes, digests and rows. */
class FrozenOrderTest {
    static List<Path> listOrderFiles() throws IOException {
        return MoreFiles.listFiles(Path.of("src/test/resources/frozen/cluster-version-5-orders"));
    }

    @ParameterizedTest
    @MethodSource("listOrderFiles")
    void reproducesTheOutcomesAndRowsOfTheRelease(Path path) throws IOException {
        List<String> lines = FrozenReplayTest.readLines(path);
        assertThat(lines.getFirst()).startsWith(FrozenOrderRecorder.HEADER);
        int startIndex = 0;
        for (int endIndex = 1; endIndex <= lines.size(); endIndex++) {
            if (endIndex == lines.size() || lines.get(endIndex).startsWith(FrozenOrderRecorder.HEADER)) {
                checkOrder(lines.subList(startIndex, endIndex));
                startIndex = endIndex;
            }
        }
    }

    private static void checkOrder(List<String> lines) {
        FrozenLog log = new FrozenLog(lines.get(1), 0, List.of());
        for (String line : lines.subList(2, lines.size() - 1)) {
            List<String> fields = Splitter.on(' ').limit(2).splitToList(line);
            Entry entry = EntryCodec.readEntry(new WireReader(HexFormat.of().parseHex(fields.getFirst())));
            assertThat(log.applyEntry(entry))
                    .as("%s, seqno=%d", lines.getFirst(), entry.seqno())
                    .isEqualTo(fields.getLast());
        }
        assertThat(log.computeRowHash()).as("%s, final rows", lines.getFirst()).isEqualTo(lines.getLast());
    }
}
