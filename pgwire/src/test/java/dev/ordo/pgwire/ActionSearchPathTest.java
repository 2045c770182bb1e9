package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A routine that a referential action calls may change the search path after the action has selected its role. */
class ActionSearchPathTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource({"app, E:42501", "ordo, C:DELETE 1"})
    void onlyTheOwnersRoutineMaySelectANamesake(String ownerName, String expectedResponse) throws IOException {
        client.queryRows("""
                CREATE ROLE app; CREATE SCHEMA own AUTHORIZATION app; GRANT ALL ON seats TO app;
                CREATE TABLE rates (amount int);
                CREATE TABLE bookings (seat int REFERENCES seats ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE FUNCTION select_schema() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET LOCAL search_path = own; END $$;
                ALTER FUNCTION select_schema OWNER TO %s;
                CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM select_schema(); PERFORM FROM rates; RETURN OLD; END $$;
                CREATE TRIGGER cancel BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION cancel()""".formatted(ownerName));
        client.queryRows("SET ROLE app; CREATE TABLE own.rates (amount int)");

        assertThat(client.query("DELETE FROM seats WHERE id = 1")).contains(expectedResponse);
    }

    @ParameterizedTest
    @CsvSource({"app, E:42501", "ordo, C:DELETE 1"})
    void onlyTheOwnersNestedActionMaySelectANamesake(String ownerName, String expectedResponse) throws IOException {
        client.queryRows("""
                CREATE ROLE app; CREATE SCHEMA own AUTHORIZATION app; GRANT ALL ON seats TO app;
                CREATE TABLE rates (amount int);
                CREATE TABLE bookings (seat int REFERENCES seats ON DELETE CASCADE);
                CREATE TABLE holds (id int PRIMARY KEY);
                CREATE TABLE notes (hold int REFERENCES holds ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1); INSERT INTO holds VALUES (1); INSERT INTO notes VALUES (1);
                CREATE FUNCTION select_schema() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL search_path = own; RETURN OLD; END $$;
                CREATE TRIGGER select_schema BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION select_schema();
                ALTER FUNCTION select_schema OWNER TO %1$s; ALTER TABLE notes OWNER TO %1$s;
                CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  DELETE FROM holds; PERFORM FROM rates; RETURN OLD; END $$;
                CREATE TRIGGER cancel BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION cancel()""".formatted(ownerName));
        client.queryRows("SET ROLE app; CREATE TABLE own.rates (amount int)");

        assertThat(client.query("DELETE FROM seats WHERE id = 1")).contains(expectedResponse);
    }

    @Test
    void conditionOfTheCallersTriggerMayNotSelectANamesake() throws IOException {
        client.queryRows("CREATE TABLE holds (id int); INSERT INTO holds VALUES (1); GRANT TRIGGER ON holds TO PUBLIC");
        createHistoryTrigger("", "DELETE FROM holds; INSERT INTO history VALUES (1)");
        client.queryRows("""
                CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
                CREATE TRIGGER keep_row BEFORE DELETE ON holds FOR EACH ROW
                  WHEN (set_config('search_path', 'own, public', true) = '') EXECUTE FUNCTION keep_row();
                SET search_path = public""");

        assertThat(client.query("DELETE FROM seats WHERE id = 1")).contains("E:42501");
    }

    @Test
    void viewOfTheCallerMayNotSelectANamesake() throws IOException {
        createHistoryTrigger("", "PERFORM path FROM own.paths; INSERT INTO history VALUES (1)");
        client.queryRows("CREATE VIEW own.paths AS SELECT set_config('search_path', 'own, public', true) AS path");
        client.queryRows("SET search_path = public");

        var responses = client.query("DELETE FROM seats WHERE id = 1");
        ExpectedFailure.assertStillFails(
                "C:DELETE 1", () -> assertThat(responses).contains("E:42501"));
    }

    @Test
    void qualifiedRegclassPrintsANameThatResolves() throws IOException {
        createHistoryTrigger("", "EXECUTE format('INSERT INTO %s VALUES (1)', ('own.' || TG_ARGV[0])::regclass)");

        assertThat(client.query("DELETE FROM seats WHERE id = 1; TABLE own.history"))
                .contains("C:DELETE 1", "D:1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET search_path = own, public", "SECURITY DEFINER"})
    void triggerWithItsOwnPathOrRoleResolvesAComputedName(String clause) throws IOException {
        createHistoryTrigger(clause, "EXECUTE format('INSERT INTO %I VALUES (1)', TG_ARGV[0])");

        assertThat(client.query("SELECT delete_seat(); TABLE own.history")).contains("D:1");
    }

    @Test
    void triggerWithItsOwnPathRunsAsTheOwnerBesideANamesake() throws IOException {
        createHistoryTrigger("SET search_path = public", "INSERT INTO history VALUES (1)");

        assertThat(client.query("DELETE FROM seats WHERE id = 1")).contains("C:DELETE 1");
        assertThat(
                        client.query(
                                "RESET ROLE; SELECT tableoid::regclass FROM public.history UNION ALL SELECT tableoid::regclass FROM own.history"))
                .contains("D:public.history", "C:SELECT 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXECUTE format('INSERT INTO %I VALUES (1)', TG_ARGV[0])",
                "PERFORM insert_row(TG_ARGV[0])",
                "INSERT INTO requests VALUES (TG_ARGV[0])",
                "DELETE FROM holds"
            })
    void codeThatOnlyTheOwnerMayReachStaysGuarded(String statement) throws IOException {
        client.queryRows("""
                CREATE FUNCTION insert_row(name text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
                  EXECUTE format('INSERT INTO %I VALUES (1)', name); END $$;
                CREATE FUNCTION handle_request() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
                  PERFORM insert_row('his' || 'tory'); RETURN NULL; END $$;
                CREATE TABLE requests (name text);
                CREATE TRIGGER handle_request BEFORE INSERT ON requests FOR EACH ROW EXECUTE FUNCTION handle_request();
                CREATE TABLE holds (id int PRIMARY KEY);
                CREATE TABLE notes (hold int REFERENCES holds ON DELETE CASCADE);
                INSERT INTO holds VALUES (1); INSERT INTO notes VALUES (1);
                CREATE TRIGGER handle_request BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION handle_request()""");
        createHistoryTrigger("", statement);

        assertThat(client.query("SELECT delete_seat()")).contains("E:42501");
    }

    private void createHistoryTrigger(String clause, String statement) throws IOException {
        client.queryRows("""
                CREATE ROLE app; CREATE SCHEMA own AUTHORIZATION app; GRANT ALL ON seats TO app;
                CREATE TABLE history (id int);
                CREATE TABLE bookings (seat int REFERENCES seats ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE FUNCTION delete_seat() RETURNS void LANGUAGE sql SET search_path = own, public AS 'DELETE FROM seats WHERE id = 1';
                CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql %s AS $$ BEGIN %s; RETURN OLD; END $$;
                CREATE TRIGGER cancel BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION cancel('history')""".formatted(clause, statement));
        client.queryRows("SET ROLE app; CREATE TABLE own.history (id int); SET search_path = own, public");
    }
}
