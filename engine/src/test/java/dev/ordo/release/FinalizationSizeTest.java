package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** No commit is applied while an entry converts definitions, so their number in one entry must be bounded. */
class FinalizationSizeTest {
    private static final int TABLE_COUNT = 200;

    @Test
    void finalizationFromVersion4ConvertsAllDefinitionsInOneEntry() {
        VirtualCluster cluster = new VirtualCluster(1, 4);
        TestClient client = cluster.connect(1);
        for (int index = 0; index < TABLE_COUNT; index++) {
            client.run("CREATE TABLE fares_%d (cents int DEFAULT 0 CHECK (cents >= 0))".formatted(index));
        }
        cluster.finalizeUpgrade();

        VirtualCluster.VirtualSite site = cluster.getSite(1);
        Map<String, Long> objectCountsBySeqno = site.dumpRows(site.store.getPublishedSeqno()).stream()
                .filter(row -> CatalogKeys.isObjectKey(HexFormat.of().parseHex(row, 0, row.indexOf('='))))
                .collect(Collectors.groupingBy(row -> row.substring(row.indexOf('@')), Collectors.counting()));
        ExpectedFailure.assertStillFails(
                "the objects of one entry",
                () -> assertThat(objectCountsBySeqno.values())
                        .as("the objects of one entry")
                        .allMatch(count -> count < TABLE_COUNT));
    }
}
