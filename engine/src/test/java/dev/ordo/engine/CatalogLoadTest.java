package dev.ordo.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogLoadTest {
    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient client = cluster.connect(1);

    private List<Table> migrateAndLoadTables(String... statements) {
        for (String statement : statements) {
            client.execute(statement);
        }
        client.commit();
        cluster.settle();
        return cluster.getSite(2).engine.getCatalog().getObjects(Table.class);
    }

    @Test
    void decodesOnlyTheObjectsThatAMigrationAffects() {
        List<Table> before = migrateAndLoadTables(
                "CREATE TYPE seat_class AS ENUM ('first')",
                "CREATE TABLE unrelated (id int)",
                "CREATE TABLE trains (classes seat_class[])",
                "CREATE TABLE dropped (id int)");
        List<Table> after = migrateAndLoadTables(
                "ALTER TYPE seat_class ADD VALUE 'second'", "DROP TABLE dropped", "CREATE TABLE added (id int)");

        assertThat(after).extracting(Table::name).containsExactly("unrelated", "trains", "added");
        assertThat(after.getFirst()).isSameAs(before.getFirst());
        assertThat(after.get(1).columns().getFirst().type().elementType().labels())
                .extracting(EnumLabel::name)
                .containsExactly("first", "second");
    }
}
