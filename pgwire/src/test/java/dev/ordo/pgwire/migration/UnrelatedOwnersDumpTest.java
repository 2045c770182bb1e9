package dev.ordo.pgwire.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OWNER TO does not recurse, so a partitioned table and its partition can have unrelated owners. */
class UnrelatedOwnersDumpTest extends ServerFixture {
    private static final String START_RESTORE = "SET check_function_bodies = false; SET search_path = ''";
    private static final String CREATE_INDEX = "CREATE UNIQUE INDEX ON public.sales_1 (year, public.fold(email))";
    private static final String SEPARATE_OWNERS =
            "ALTER TABLE sales OWNER TO north; ALTER TABLE sales_1 OWNER TO south";

    private void createSales(String functionOwnerName) throws IOException {
        client.queryRows("""
                CREATE ROLE north; CREATE ROLE south; CREATE ROLE library;
                GRANT CREATE ON SCHEMA public TO PUBLIC;
                CREATE FUNCTION fold(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN lower(x); END $$;
                ALTER FUNCTION fold OWNER TO %s;
                CREATE TABLE sales (year int, email text, folded text GENERATED ALWAYS AS (fold(email)) STORED) PARTITION BY LIST (year);
                CREATE TABLE sales_1 PARTITION OF sales DEFAULT;
                INSERT INTO sales VALUES (1, 'Ann')""".formatted(functionOwnerName));
    }

    @Test
    void dumpKeepsAGeneratedColumn() throws IOException {
        createSales("south");
        client.queryRows(CREATE_INDEX);
        client.queryRows(SEPARATE_OWNERS);
        client.queryRows("SET synchronize_seqscans TO off; BEGIN READ ONLY");

        assertThat(client.queryRows(
                        "SELECT count(*) FROM pg_attribute WHERE attname = 'folded' AND attgenerated = 's'"))
                .containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "south", "ordo"})
    void restoreBuildsAnIndexOfAPartition(String functionOwnerName) throws IOException {
        createSales(functionOwnerName);
        client.queryRows(SEPARATE_OWNERS);
        client.queryRows(START_RESTORE);
        client.queryRows(CREATE_INDEX);

        assertThat(client.query("INSERT INTO public.sales VALUES (1, 'ANN')")).contains("E:23505");
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void restoreRunsAFunctionAsItsOwner(String functionOwnerName) throws IOException {
        createSales(functionOwnerName);
        client.queryRows(SEPARATE_OWNERS);
        client.queryRows(
                "CREATE OR REPLACE FUNCTION fold(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'role=%', current_user; END $$");
        client.queryRows(START_RESTORE);

        assertThat(client.query(CREATE_INDEX)).contains("E:P0001");
        assertThat(client.lastReport).containsEntry('M', "role=" + functionOwnerName);
    }

    /** The administrator keeps the partition. Its parent's owner has no USAGE on util, as before the grants of a restore. */
    private void createIndexFunction(String definition) throws IOException {
        createSales("ordo");
        client.queryRows("""
                ALTER TABLE sales OWNER TO north; CREATE SCHEMA util;
                CREATE TYPE util.kind AS ENUM ('Ann'); CREATE TABLE util.secrets (secret text); GRANT SELECT ON util.secrets TO PUBLIC;
                CREATE FUNCTION util.get_role(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'role=%', current_user; END $$;
                CREATE FUNCTION util.trim_email(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(x)';
                CREATE FUNCTION util.get_secret(x text) RETURNS text IMMUTABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT x';
                CREATE FUNCTION util.call_definer(x text) RETURNS text IMMUTABLE RETURN util.get_secret(x);
                CREATE FUNCTION util.read_table(x text) RETURNS text IMMUTABLE RETURN (SELECT secret FROM util.secrets)""");
        client.queryRows(START_RESTORE);
        client.queryRows(
                "CREATE OR REPLACE FUNCTION public.fold(x text) RETURNS text IMMUTABLE LANGUAGE sql " + definition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AS 'SELECT lower(util.trim_email(x))'",
                "AS 'SELECT x::util.kind::text'",
                "SET search_path = util AS 'SELECT lower(trim_email(x))'"
            })
    void restoreBuildsAnIndexBeforeTheParentsOwnerMayUseASchema(String definition) throws IOException {
        createIndexFunction(definition);
        client.queryRows("BEGIN; " + CREATE_INDEX);

        assertThat(client.query("SAVEPOINT built; SET LOCAL ROLE north; SELECT public.fold('Ann')"))
                .containsAnyOf("E:42501", "E:42883");
        assertThat(client.query("ROLLBACK TO built; INSERT INTO public.sales VALUES (1, 'Ann')"))
                .contains("E:23505");
    }

    @Test
    void functionInASchemaWithoutUsageRunsAsTheParentsOwner() throws IOException {
        createIndexFunction("AS 'SELECT util.get_role(x)'");

        assertThat(client.query(CREATE_INDEX)).contains("E:P0001");
        assertThat(client.lastReport).containsEntry('M', "role=north");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"util.get_secret(x)", "util.call_definer(x)", "util.read_table(x)", "secret FROM util.secrets"})
    void restoreGivesTheParentsOwnerNoDataOfASchemaWithoutUsage(String selection) throws IOException {
        createIndexFunction("AS 'SELECT " + selection + "'");

        assertThat(client.query(CREATE_INDEX)).contains("E:42501");
    }

    @Test
    void restoreBuildsAnIndexOnAFunctionOfAThirdRole() throws IOException {
        createSales("library");
        client.queryRows(SEPARATE_OWNERS);
        client.queryRows(START_RESTORE);
        List<String> responses = client.query(CREATE_INDEX);

        ExpectedFailure.assertStillFails("E:42501", () -> assertThat(responses).contains("C:CREATE INDEX"));
    }
}
