package dev.ordo.pgwire.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an answer about a request id says holds for the later statements and attempts, and shows no hidden row. */
class RequestOutcomeTest extends ServerFixture {
    private static final String SET_ID = "SET LOCAL ordo.request_id = 'sale'; ";
    private static final String SELL = "UPDATE seats SET sold = sold + 1 WHERE id = 1";
    private static final String RESOLVE = "SELECT ordo_resolve_request('sale')";
    private static final String READ = "SELECT sold FROM seats WHERE id = 1";

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; SELECT 1", "BEGIN READ ONLY; SELECT 1", "BEGIN; SELECT * FROM seats WHERE id = 2"})
    void readAfterAResolutionHasTheCommit(String start) throws IOException {
        client.queryRows(start);
        otherClient.queryRows(SET_ID + SELL);
        assertThat(client.queryRows(RESOLVE)).containsExactly("committed");
        assertThat(client.queryRows(READ)).containsExactly("1");
    }

    @Test
    void routineReadsTheCommitThatItHasResolved() throws IOException {
        client.queryRows("""
                CREATE FUNCTION read_sale() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM ordo_resolve_request('sale'); RETURN (SELECT sold FROM seats); END $$""");
        client.queryRows("BEGIN; SELECT 1");
        otherClient.queryRows(SET_ID + SELL);
        assertThat(client.queryRows("SELECT read_sale()")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "BEGIN READ ONLY"})
    void readAfterAResolutionFailsIfAnEarlierOneIsOutdated(String start) throws IOException {
        client.queryRows(start + "; " + READ);
        otherClient.queryRows(SET_ID + SELL);
        assertThat(client.queryRows(RESOLVE)).containsExactly("committed");
        assertThat(client.query(READ)).contains("E:40001");
    }

    @Test
    void resolutionOfAVisibleCommitKeepsTheSnapshot() throws IOException {
        otherClient.queryRows(SET_ID + SELL);
        client.queryRows("BEGIN; " + READ);
        otherClient.queryRows(SELL);
        assertThat(client.queryRows(RESOLVE + "; " + READ)).containsExactly("committed", "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; " + SET_ID, "BEGIN; SELECT 1; " + SET_ID, "BEGIN"})
    void attemptThatHasBegunCannotWriteAfterARetryWithoutAWrite(String start) throws IOException {
        String sale = "UPDATE seats SET sold = 1 WHERE id = 2";
        client.queryRows(start);
        assertThat(otherClient.query(SET_ID + sale)).contains("C:UPDATE 0");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 0)");
        assertThat(client.query(SET_ID + sale + "; COMMIT")).contains("E:40001");
        assertThat(otherClient.queryRows(RESOLVE)).containsExactly("aborted");
    }

    @Test
    void pipelinedAttemptBeginsWithItsId() throws IOException {
        String sale = "UPDATE seats SET sold = 1 WHERE id = 2";
        client.pipeline("SET LOCAL ordo.request_id = 'sale'").add('H').send();
        client.readUntil("C:SET");
        assertThat(otherClient.query(SET_ID + sale)).contains("C:UPDATE 0");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 0)");
        assertThat(client.pipeline(sale).sync()).contains("E:40001");
    }

    private void createTenants() throws IOException {
        client.queryRows("""
                CREATE ROLE north; CREATE ROLE south;
                CREATE TABLE bookings (tenant text DEFAULT concat(current_user, current_setting('app.tenant', true)), passenger text);
                ALTER TABLE bookings ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own_rows ON bookings USING (tenant = concat(current_user, current_setting('app.tenant', true)));
                GRANT ALL ON bookings TO north, south""");
    }

    private List<String> book(String settings) throws IOException {
        client.lastReport.clear();
        return client.query(settings + SET_ID + "INSERT INTO bookings (passenger) VALUES ('Ada') RETURNING passenger");
    }

    @Test
    void otherRoleOfAPoolLearnsNeitherTheResultNorThatItsRequestHasCommitted() throws IOException {
        createTenants();
        assertThat(book("SET LOCAL ROLE north; ")).contains("C:INSERT 0 1");
        assertThat(book("SET LOCAL ROLE south; ")).contains("E:42501");
        assertThat(client.lastReport).doesNotContainKey('D');
        assertThat(book("")).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
        assertThat(book("SET LOCAL ROLE north; ")).contains("E:OD001");
        assertThat(client.lastReport).containsEntry('D', "result=Ada");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT set_config('ordo.request_id', 'sale', true); SET LOCAL ROLE %s; ",
                "SELECT set_config('ordo.request_id', 'sale', true); SET ROLE %s; ",
                SET_ID + "DO $$ BEGIN SET LOCAL ROLE %s; END $$; ",
                SET_ID + "SELECT set_config('role', '%s', true); ",
                "SELECT set_config('ordo.request_id', 'sale', true), set_config('role', '%s', true); "
            })
    void roleMayFollowTheId(String settings) throws IOException {
        createTenants();
        String request = "ROLLBACK; BEGIN; " + settings
                + "INSERT INTO bookings (passenger) VALUES ('Ada') RETURNING passenger; COMMIT";
        assertThat(client.query(request.formatted("north"))).contains("C:COMMIT");
        assertThat(client.query(request.formatted("south"))).contains("E:42501");
        assertThat(client.query(request.formatted("north"))).contains("E:OD001");
        assertThat(client.lastReport).containsEntry('D', "result=Ada");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                READ,
                "DO $$ BEGIN PERFORM FROM seats; EXCEPTION WHEN OTHERS THEN NULL; END $$",
                "COPY seats TO STDOUT"
            })
    void retryReadsNoEffectOfACommitAsAnotherRole(String read) throws IOException {
        createTenants();
        assertThat(book("SET LOCAL ROLE north; ")).contains("C:INSERT 0 1");
        assertThat(client.query("BEGIN; " + SET_ID + read)).contains("E:OD001");
    }

    @Test
    void roleThatIsReadFromATableDoesNotGetAnotherTenantsOutcome() throws IOException {
        createTenants();
        assertThat(book("SET LOCAL ROLE north; ")).contains("C:INSERT 0 1");
        List<String> response =
                client.query("BEGIN; " + SET_ID + "SELECT set_config('role', 'south', true) FROM seats");
        assertThat(response).contains("E:42501").doesNotContain("E:OD001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SET_ID + "SELECT set_config('role', name, true) FROM tenants WHERE name = '%s'; ",
                SET_ID + "SELECT name FROM tenants; SET LOCAL ROLE %s; ",
                SET_ID
                        + "SELECT name FROM tenant_names; SELECT count(*) FROM seats; SELECT set_config('role', '%s', true); ",
                SET_ID + "DO $$ BEGIN PERFORM FROM tenants; SET LOCAL ROLE %s; END $$; ",
                "SELECT name FROM tenants; SELECT set_config('ordo.request_id', 'sale', true); SET LOCAL ROLE %s; "
            })
    void roleMayFollowALookup(String settings) throws IOException {
        createTenantTable();
        roleMayFollowTheId(settings);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bookings", "passengers", "(SELECT 1 / (count(*) - 1) FROM bookings) AS counts"})
    void retryReadsNoEffectBeforeItSetsItsRole(String source) throws IOException {
        createTenants();
        client.queryRows("CREATE VIEW passengers AS SELECT passenger FROM bookings");
        String lookup = "BEGIN; " + SET_ID + "SELECT * FROM " + source;
        client.queryRows(lookup + "; SET LOCAL ROLE north; INSERT INTO bookings (passenger) VALUES ('Ada'); COMMIT");

        assertThat(client.query(lookup)).contains("E:OD001").noneMatch(message -> message.startsWith("D:"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void retrySendsNoNoticeAboutItsEffects(int noticeCount) throws IOException {
        createTenants();
        String request = "ROLLBACK; BEGIN; " + SET_ID + """
                DO $$ BEGIN FOR n IN 1..%d LOOP RAISE NOTICE 'bookings=%%', (SELECT count(*) FROM bookings); END LOOP; END $$;
                SET LOCAL ROLE north; INSERT INTO bookings (passenger) VALUES ('Ada'); COMMIT""".formatted(noticeCount);
        assertThat(client.query(request)).contains("C:COMMIT");

        assertThat(client.query(request)).contains("E:OD001").doesNotContain("N:00000");
    }

    @Test
    void lookupOfAnotherTenantSendsItsNotices() throws IOException {
        createTenants();
        createTenantTable();
        String lookup = "BEGIN; " + SET_ID + "DO $$ BEGIN RAISE NOTICE '%', (SELECT count(*) FROM tenants); END $$";
        client.queryRows(lookup + "; SET LOCAL ROLE north; INSERT INTO bookings (passenger) VALUES ('Ada'); COMMIT");

        assertThat(client.query(lookup)).containsOnlyOnce("N:00000").contains("C:DO");
    }

    @Test
    void retryThatEndsAfterItsLookupLearnsOfTheCommit() throws IOException {
        createTenants();
        String lookup = "BEGIN; " + SET_ID + READ;
        client.queryRows(lookup + "; SET LOCAL ROLE north; INSERT INTO bookings (passenger) VALUES ('Ada'); COMMIT");

        assertThat(client.query(lookup + "; COMMIT")).contains("E:OD001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SELECT name FROM tenants; "})
    void roleMayBeResetBeforeTheCommit(String lookup) throws IOException {
        createTenants();
        createTenantTable();
        String request = "ROLLBACK; BEGIN; " + SET_ID + lookup
                + "SET ROLE %s; INSERT INTO bookings (passenger) VALUES ('Ada') RETURNING passenger; RESET ROLE; "
                + lookup + "COMMIT";
        assertThat(client.query(request.formatted("north"))).contains("C:COMMIT");
        assertThat(client.query(request.formatted("south"))).contains("E:42501");
        assertThat(client.query(request.formatted("north"))).contains("E:OD001");
        assertThat(client.lastReport).containsEntry('D', "result=Ada");
    }

    /** An empty result stands for none. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '"',
            value = {
                "SELECT book_as('%s') # result=Ada",
                "SELECT book_as('%1$s'); SELECT count(*) FROM seats; SELECT book_as('%1$s') # result=Ada",
                "SET ROLE %s; INSERT INTO bookings (passenger) VALUES ('Ada'); SELECT reset_role() # result=reset",
                "SELECT book_as('%s'); SELECT read_secret() #",
                "SELECT book_as('%s') || read_secret() #",
                "SELECT reset_role(); SET ROLE %s; INSERT INTO bookings (passenger) VALUES ('Ada'); RESET ROLE #"
            })
    void functionMayResetTheRole(String statements, @Nullable String expectedDetail) throws IOException {
        createTenants();
        client.queryRows("""
                CREATE TABLE secrets (secret text); INSERT INTO secrets VALUES ('hidden');
                CREATE FUNCTION read_secret() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT secret FROM secrets); END $$;
                CREATE FUNCTION reset_role() RETURNS text LANGUAGE plpgsql AS $$
                  BEGIN PERFORM set_config('role', 'none', true); RETURN 'reset'; END $$;
                CREATE FUNCTION book_as(role_name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM set_config('role', role_name, true);
                  INSERT INTO bookings (passenger) VALUES ('Ada');
                  PERFORM reset_role();
                  RETURN 'Ada';
                END $$""");
        String request = "ROLLBACK; BEGIN; " + SET_ID + statements + "; COMMIT";
        assertThat(client.query(request.formatted("north"))).contains("C:COMMIT");
        assertThat(client.query(request.formatted("south"))).contains("E:42501");
        assertThat(client.lastReport).doesNotContainKey('D');
        assertThat(client.query(request.formatted("north"))).contains("E:OD001");
        assertThat(client.lastReport.get('D')).isEqualTo(expectedDetail);
    }

    @ParameterizedTest
    @CsvSource({"none, E:OD001", "south, E:42501"})
    void undoneWriteDoesNotGiveTheIdToItsRole(String writerName, String expectedErrorOfNorth) throws IOException {
        createTenants();
        client.queryRows("""
                CREATE FUNCTION book_as(role_name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM set_config('role', role_name, true);
                  INSERT INTO bookings (passenger) VALUES ('Ada');
                  PERFORM set_config('role', 'none', true);
                  RETURN 'Ada';
                END $$""");
        String request = "ROLLBACK; BEGIN; " + SET_ID
                + "SAVEPOINT first; SELECT book_as('north'); SELECT count(*) FROM seats; ROLLBACK TO first; "
                + "SELECT book_as('" + writerName + "'); COMMIT";
        assertThat(client.query(request)).contains("C:COMMIT");

        assertThat(client.query("ROLLBACK; BEGIN; " + SET_ID + "SELECT book_as('" + writerName + "'); COMMIT"))
                .contains("E:OD001");
        assertThat(client.lastReport).containsEntry('D', "result=Ada");
        assertThat(client.query("ROLLBACK; BEGIN; " + SET_ID + "SELECT book_as('north'); COMMIT"))
                .contains(expectedErrorOfNorth);
    }

    @Test
    void partialRollbackKeepsTheIdWithItsWriter() throws IOException {
        createTenants();
        client.queryRows("""
                CREATE FUNCTION book_as(role_name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM set_config('role', role_name, true);
                  INSERT INTO bookings (passenger) VALUES ('Ada');
                  BEGIN
                    INSERT INTO bookings (passenger) VALUES ('Bob');
                    PERFORM set_config('role', 'none', true);
                    PERFORM FROM seats;
                    RAISE 'sold out';
                  EXCEPTION WHEN raise_exception THEN END;
                  PERFORM set_config('role', 'none', true);
                  RETURN 'Ada';
                END $$""");
        String request = "BEGIN; " + SET_ID + "SELECT book_as('%s'); COMMIT";
        assertThat(client.query(request.formatted("north"))).contains("C:COMMIT");

        assertThat(client.query(request.formatted("south"))).contains("E:42501");
        assertThat(client.query("ROLLBACK; " + request.formatted("north"))).contains("E:OD001");
    }

    /** Each body ends with a role or setting that all tenants share. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET LOCAL role = %1$s; INSERT INTO bookings (passenger) VALUES ('Ada'); SET LOCAL role = none; "
                        + SELL,
                "SET LOCAL role = %1$s; PERFORM FROM bookings; SET LOCAL role = none; " + SELL,
                "BEGIN SET LOCAL role = %1$s; PERFORM FROM bookings; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; "
                        + SELL,
                "SET LOCAL role = %1$s; PERFORM FROM bookings; SET LOCAL role = service; " + SELL,
                "SET LOCAL role = service; PERFORM FROM seats; SET LOCAL app.tenant = %1$s; INSERT INTO bookings (passenger) VALUES ('Ada'); SET LOCAL app.tenant = ''"
            })
    void resultOfATenantIsNotStoredForASharedOwner(String body) throws IOException {
        createTenants();
        client.queryRows("CREATE ROLE service; GRANT ALL ON seats, bookings TO service");
        String definition = "CREATE FUNCTION book_%1$s() RETURNS text LANGUAGE plpgsql AS $$ BEGIN " + body
                + "; RETURN 'secret of %1$s'; END $$";
        client.queryRows(definition.formatted("north") + "; " + definition.formatted("south"));
        String request = "ROLLBACK; BEGIN; " + (body.contains("service") ? "SET LOCAL ROLE service; " : "") + SET_ID
                + "SELECT book_%s(); COMMIT";
        assertThat(client.query(request.formatted("north"))).contains("C:COMMIT");

        assertThat(client.query(request.formatted("south"))).containsAnyOf("E:OD001", "E:42501");
        assertThat(client.lastReport).doesNotContainKey('D');
    }

    @ParameterizedTest
    @ValueSource(strings = {SET_ID + "SET LOCAL ROLE north; ", "SET LOCAL ROLE north; " + SET_ID})
    void retryOfDdlAsARoleLearnsOfTheCommit(String settings) throws IOException {
        client.queryRows("CREATE ROLE north; GRANT CREATE ON SCHEMA public TO north");
        String request = "BEGIN; " + settings + "CREATE TABLE wagons (id int); COMMIT";
        client.queryRows(request);

        assertThat(client.query(request)).contains("E:OD001");
    }

    @Test
    void roleBeforeTheIdWithholdsTheResultOfTheUser() throws IOException {
        createTenants();
        client.queryRows("""
                CREATE FUNCTION book_as(role_name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM set_config('role', role_name, true);
                  PERFORM FROM bookings;
                  PERFORM set_config('role', 'none', true);
                  PERFORM set_config('ordo.request_id', 'sale', true);
                  %s;
                  RETURN 'secret of ' || role_name;
                END $$""".formatted(SELL));
        client.queryRows("SELECT book_as('north')");

        assertThat(client.query("SELECT book_as('south')")).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
    }

    /** The second body has its tenant's setting only within one statement. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "PERFORM set_config('app.tenant', tenant_name, true); secret = (SELECT passenger FROM bookings); SET LOCAL app.tenant = ''",
                "secret = split_part(set_config('app.tenant', tenant_name, true) || ':' || (SELECT passenger FROM bookings) || set_config('app.tenant', '', true), ':', 2)"
            })
    void settingBeforeTheIdWithholdsTheResult(String body) throws IOException {
        createTenants();
        client.queryRows("""
                GRANT ALL ON seats TO north; INSERT INTO bookings VALUES ('north1', 'Ada');
                CREATE FUNCTION book_as(tenant_name text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE secret text; BEGIN
                  %s;
                  PERFORM set_config('ordo.request_id', 'sale', true);
                  %s;
                  RETURN secret;
                END $$""".formatted(body, SELL));
        client.queryRows("SET ROLE north");
        assertThat(client.queryRows("SELECT book_as('1')")).containsExactly("Ada");

        assertThat(client.query("SELECT book_as('2')")).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
    }

    @Test
    void retryWithTwoRolesLearnsOfTheCommit() throws IOException {
        createTenants();
        String booking = "SET LOCAL ROLE %s; INSERT INTO bookings (passenger) VALUES ('Ada'); ";
        String request = "BEGIN; " + SET_ID + booking.formatted("north") + booking.formatted("south") + "COMMIT";
        client.queryRows(request);
        List<String> responses = client.query(request);

        ExpectedFailure.assertStillFails("E:42501", () -> assertThat(responses).contains("E:OD001"));
    }

    @Test
    void concurrentTenantThatHasResetItsRoleDoesNotGetTheOthersOutcome() throws IOException {
        createTenants();
        String request =
                "BEGIN; " + SET_ID + "SET ROLE %s; INSERT INTO bookings (passenger) VALUES ('Ada'); RESET ROLE";
        client.queryRows(request.formatted("north"));
        otherClient.queryRows(request.formatted("south"));
        client.queryRows("COMMIT");

        assertThat(otherClient.query("COMMIT")).contains("E:42501");
    }

    @Test
    void roleDoesNotSeeTheResultOfAWriteAfterItsReset() throws IOException {
        createTenants();
        String request = "ROLLBACK; BEGIN; " + SET_ID
                + "SET ROLE north; INSERT INTO bookings (passenger) VALUES ('Ada'); RESET ROLE; " + SELL
                + " RETURNING sold; COMMIT";
        assertThat(client.query(request)).contains("C:COMMIT");

        assertThat(client.query(request)).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
    }

    @Test
    void roleAfterALookupInAWrittenTableGetsAnotherTenantsOutcome() throws IOException {
        createTenants();
        createTenantTable();
        client.queryRows("GRANT ALL ON tenants TO PUBLIC");
        String request = "BEGIN; " + SET_ID
                + "SELECT name FROM tenants; SET LOCAL ROLE %s; UPDATE tenants SET name = name WHERE name = current_user; COMMIT";
        client.queryRows(request.formatted("north"));
        List<String> response = client.query(request.formatted("south"));
        ExpectedFailure.assertStillFails("E:OD001", () -> assertThat(response).doesNotContain("E:OD001"));
    }

    private void createTenantTable() throws IOException {
        client.queryRows("""
                CREATE TABLE tenants (name text); INSERT INTO tenants VALUES ('north'), ('south');
                CREATE VIEW tenant_names AS SELECT name FROM tenants""");
    }

    @Test
    void tenantSettingMayFollowTheId() throws IOException {
        createTenants();
        String request = "ROLLBACK; BEGIN; SET LOCAL ROLE north; " + SET_ID
                + "SELECT set_config('app.tenant', 'a', true); INSERT INTO bookings (passenger) VALUES ('Ada') RETURNING passenger; COMMIT";
        assertThat(client.query(request)).contains("C:COMMIT");
        assertThat(client.query(request)).contains("E:OD001");
        assertThat(client.lastReport).containsEntry('D', "result=Ada");
    }

    @Test
    void roleDoesNotSeeTheResultOfItsUser() throws IOException {
        createTenants();
        assertThat(book("")).contains("C:INSERT 0 1");
        assertThat(book("SET LOCAL ROLE south; ")).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
    }

    @Test
    void otherTenantSettingDoesNotShowTheResult() throws IOException {
        createTenants();
        assertThat(book("SET LOCAL ROLE north; SET LOCAL app.tenant = 'a'; ")).contains("C:INSERT 0 1");
        assertThat(book("SET LOCAL ROLE north; SET LOCAL app.tenant = 'b'; ")).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
        assertThat(book("SET LOCAL ROLE north; SET LOCAL app.tenant = 'a'; ")).contains("E:OD001");
        assertThat(client.lastReport).containsEntry('D', "result=Ada");
    }

    @Test
    void securityDefinerFunctionDoesNotShowItsOwnersResult() throws IOException {
        createTenants();
        client.queryRows("""
                CREATE FUNCTION book_once() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
                  PERFORM set_config('ordo.request_id', 'sale', true); INSERT INTO bookings (passenger) VALUES ('Bob'); END $$""");
        assertThat(book("")).contains("C:INSERT 0 1");
        assertThat(client.query("SET LOCAL ROLE south; SELECT book_once()")).contains("E:OD001");
        assertThat(client.lastReport).doesNotContainKey('D');
    }
}
