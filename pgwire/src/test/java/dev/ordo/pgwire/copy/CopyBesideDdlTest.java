package dev.ordo.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL commits between the start of a COPY and its first row. */
class CopyBesideDdlTest extends ServerFixture {
    @BeforeEach
    void createTables() throws IOException {
        client.queryRows("""
                CREATE TABLE scans (id int, gate int) PARTITION BY LIST (id); CREATE TABLE other_scans PARTITION OF scans DEFAULT;
                INSERT INTO scans VALUES (0, 0); CREATE TABLE visits (gate int);
                CREATE FUNCTION add_visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO visits VALUES (new.gate); RETURN new; END';
                CREATE TRIGGER count_visits AFTER INSERT ON scans FOR EACH ROW EXECUTE FUNCTION add_visit()""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE other_scans",
                "CREATE INDEX ON other_scans (gate)",
                "CREATE TABLE first_scans PARTITION OF scans FOR VALUES IN (1)",
                "ALTER TABLE visits ALTER gate TYPE numeric"
            })
    void acknowledgedRowsAreFound(String ddl) throws IOException {
        List<String> response = copyRowBeside(ddl);

        assertThat(response).containsAnyOf("C:COPY 1", "E:40001");
        assertThat(client.queryRows("""
                        SELECT count(*) FROM scans WHERE id = 1 UNION ALL SELECT count(*) FROM scans WHERE gate = 7
                        UNION ALL SELECT count(*) FROM visits""")).containsOnly(response.contains("E:40001") ? "0" : "1");
    }

    @Test
    void copyCommitsBesideUnrelatedDdl() throws IOException {
        assertThat(copyRowBeside("CREATE INDEX ON seats (sold)")).containsExactly("C:COPY 1", "Z:I");
    }

    private List<String> copyRowBeside(String ddl) throws IOException {
        client.add('Q', "COPY scans FROM STDIN").readUntil("G");
        otherClient.queryRows(ddl);
        otherClient.queryRows("SELECT pg_sleep(0.15)"); // A snapshot advances at most every 100 ms.
        return client.copyData("1\t7\n").add('c').readUntilReady();
    }
}
