package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows of cluster version 5 remain writable if a definition casts their text, which is not ASCII, to {@code "char"}. */
class NonAsciiCharUpgradeTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 5);
    private final TestClient client = cluster.connect(1);

    @Test
    void checksAcceptTheExistingRows() {
        client.run("CREATE FUNCTION is_valid(text) RETURNS boolean LANGUAGE sql AS $$ SELECT $1::\"char\" <> '#' $$");
        client.run("CREATE TABLE stations (name text CHECK (is_valid(name)), platform_count int)");
        client.run("INSERT INTO stations VALUES ('Évian', 1)");
        cluster.finalizeUpgrade();

        assertThat(client.run("UPDATE stations SET platform_count = 2 RETURNING name"))
                .containsExactly("Évian");
        client.run("ALTER TABLE stations ADD CHECK (name::\"char\" <> '#')");
        client.run("ALTER TABLE stations ADD initial \"char\" GENERATED ALWAYS AS (name::\"char\") STORED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name::\"char\"", "get_initial(name)", "coalesce(get_fallback(), name::\"char\")"})
    void rowsWithStoredKeysRemainWritable(String key) {
        client.run("CREATE FUNCTION convert_name(text) RETURNS \"char\" LANGUAGE sql AS 'SELECT $1::\"char\"'");
        client.run("CREATE FUNCTION get_initial(text) RETURNS \"char\" IMMUTABLE RETURN convert_name($1)");
        client.run(
                "CREATE FUNCTION get_fallback() RETURNS \"char\" IMMUTABLE LANGUAGE sql AS $$ SELECT 'é'::\"char\" $$");
        client.run("""
                CREATE TABLE stations (name text CHECK (%1$s < 'z'), platform_count int, initial "char" GENERATED ALWAYS AS (%1$s) STORED)
                PARTITION BY LIST ((%1$s))""".formatted(key));
        client.run("CREATE TABLE other_stations PARTITION OF stations FOR VALUES IN ('')");
        client.run("CREATE INDEX ON stations ((%s))".formatted(key));
        client.run("INSERT INTO stations VALUES ('Évian', 1)");
        cluster.finalizeUpgrade();

        client.run("INSERT INTO stations VALUES ('Århus', 1)");
        client.run("UPDATE stations SET platform_count = 2, name = name || ' Nord'");
        client.run("CREATE INDEX ON stations (platform_count, (%s))".formatted(key));
        assertThat(client.run("SELECT count(*) FROM stations WHERE get_initial(name) = get_initial('Évian')"))
                .containsExactly("2");
        assertThat(client.run("DELETE FROM stations RETURNING platform_count")).containsExactly("2", "2");
    }
}
