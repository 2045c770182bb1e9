package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
