package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The certification of the names that Bind and PREPARE resolve. */
class NameParameterTest extends ServerFixture {
    private List<String> executeWithParameter(String text, String parameter) throws IOException {
        return client.parse("", text).bind("", "", parameter).execute("", 0).sync();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            regclass | copied  | CREATE TABLE copied AS TABLE seats  | E:40001
            regclass | copied  | CREATE TABLE unrelated (id int)     | C:COMMIT
            regtype  | deck    | CREATE TYPE deck AS ENUM ('upper')  | E:40001
            regtype  | deck    | CREATE TYPE other AS ENUM ('upper') | C:COMMIT
            fare     | reduced | ALTER TYPE fare ADD VALUE 'reduced' | E:40001
            fare     | reduced | CREATE TYPE other AS ENUM ('upper') | C:COMMIT
            """)
    void failedLookupConflictsOnlyWithTheCreationOfItsName(
            String type, String name, String ddl, String expectedResponse) throws IOException {
        client.queryRows("CREATE TYPE fare AS ENUM ('full')");
        client.queryRows("BEGIN; SAVEPOINT probe");
        assertThat(executeWithParameter("SELECT $1::" + type, name)).anyMatch(message -> message.startsWith("E:"));
        client.queryRows("ROLLBACK TO probe; UPDATE seats SET sold = 1");
        otherClient.queryRows(ddl);
        assertThat(client.query("COMMIT")).contains(expectedResponse);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE trips RENAME TO old_trips; CREATE TABLE trips (id int) | E:40001
            DROP TABLE trips                                                   | E:40001
            ALTER TABLE trips ADD day date                                     | C:COMMIT
            CREATE FUNCTION get_one() RETURNS int RETURN 1                     | C:COMMIT
            UPDATE seats SET sold = sold + 1                                   | C:COMMIT
            """)
    void storedOidConflictsOnlyWithTheReplacementOfItsObject(String concurrentText, String expectedResponse)
            throws IOException {
        client.queryRows("CREATE TABLE trips (id int); CREATE TABLE audited (table_oid oid)");
        client.queryRows("BEGIN");
        assertThat(executeWithParameter("INSERT INTO audited VALUES ($1::regclass)", "trips"))
                .contains("C:INSERT 0 1");
        client.queryRows("UPDATE seats SET sold = sold + 1");
        otherClient.queryRows(concurrentText);
        assertThat(client.query("COMMIT")).contains(expectedResponse);
    }

    @Test
    void missingTypeOfPrepareIsCertified() throws IOException {
        client.queryRows("BEGIN; SAVEPOINT probe");
        assertThat(client.query("PREPARE probe (deck) AS SELECT $1")).contains("E:42704");
        client.queryRows("ROLLBACK TO probe; UPDATE seats SET sold = 1");
        otherClient.queryRows("CREATE TYPE deck AS ENUM ('upper')");
        assertThat(client.query("COMMIT")).contains("E:40001");
    }
}
