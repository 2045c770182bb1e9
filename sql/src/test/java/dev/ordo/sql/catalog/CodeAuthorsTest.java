package dev.ordo.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The code of the role app must never run as the administrator, and no error may show app a hidden row. */
class CodeAuthorsTest {
    private static final String REPORTING_FUNCTION =
            "CREATE OR REPLACE FUNCTION compute(x int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RAISE 'role=%', current_user; END $$";
    private static final String REPORTING_TRIGGER_FUNCTION =
            "CREATE FUNCTION report_role() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'role=%', current_user; END $$";

    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createRoleAndTables() {
        database.executeScript("""
                CREATE ROLE app;
                GRANT CREATE ON SCHEMA public TO app;
                CREATE TABLE trips (id int PRIMARY KEY);
                INSERT INTO trips VALUES (1);
                GRANT ALL ON trips TO app;
                SET role = app;
                CREATE FUNCTION compute(x int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN x; END $$;
                SET role = ordo;""");
    }

    private SqlException getError(String statement) {
        return catchThrowableOfType(SqlException.class, () -> database.execute(statement));
    }

    private void createAdministratorsPartition(String key) {
        database.executeScript("""
                SET role = app;
                CREATE TABLE bookings (id int, day int, trip int) PARTITION BY RANGE (%s);
                SET role = ordo;
                CREATE TABLE bookings_default PARTITION OF bookings DEFAULT;
                SET role = app;
                INSERT INTO bookings VALUES (1, 50, 1);""".formatted(key));
    }

    @Test
    void partitionKeyRunsAsParentsOwner() {
        createAdministratorsPartition("compute(day)");
        database.execute(REPORTING_FUNCTION);
        assertThat(getError("CREATE TABLE bookings_1 PARTITION OF bookings FOR VALUES FROM (0) TO (10)"))
                .hasMessage("role=app");
    }

    /** Attaches the leaf first, as pg_dump does if its name sorts first, and returns the statement that attaches its parent. */
    private String prepareSubpartition(String rootKey, String regionKey) {
        database.executeScript("""
                CREATE ROLE new_owner;
                SET role = app;
                CREATE TABLE sales (region int, day int, CONSTRAINT is_valid CHECK (compute(day) > 0)) PARTITION BY LIST (%s);
                CREATE TABLE sales_europe (LIKE sales INCLUDING CONSTRAINTS) PARTITION BY LIST (%s);
                CREATE TABLE sales_de PARTITION OF sales_europe DEFAULT;
                INSERT INTO sales_de VALUES (1, 1);
                SET role = ordo;
                ALTER TABLE sales OWNER TO new_owner""".formatted(rootKey, regionKey));
        return "ALTER TABLE ONLY sales ATTACH PARTITION sales_europe FOR VALUES IN (1)";
    }

    @Test
    void checkOfBoundsIgnoresTheConstraintsOfUnrelatedAncestors() {
        database.execute(prepareSubpartition("region", "day"));
        assertThat(getError("INSERT INTO sales VALUES (1, 0)").code()).isEqualTo("23514");
    }

    @Test
    void checkOfBoundsRunsTheRootsKeyAsItsOwner() {
        String attachment = prepareSubpartition("compute(region)", "day");
        database.executeScript(REPORTING_FUNCTION + "; ALTER FUNCTION compute OWNER TO new_owner");
        assertThat(getError(attachment)).hasMessage("role=new_owner");
    }

    @Test
    void checkOfBoundsRefusesTheKeysOfUnrelatedOwners() {
        assertThat(getError(prepareSubpartition("region", "compute(day)"))).hasMessageContaining("unrelated owners");
    }

    @Test
    void inheritedIndexRunsAsParentsOwner() {
        createAdministratorsPartition("day");
        database.execute("CREATE INDEX ON bookings (compute(id))");
        database.execute(REPORTING_FUNCTION);
        assertThat(getError("CREATE INDEX ON bookings (compute(trip))")).hasMessage("role=app");
        assertThat(getError("ALTER TABLE bookings ADD PRIMARY KEY (id, day)").getMessage())
                .isIn("role=app", "must be owner of table bookings_default");
        database.execute("SET role = ordo");
        assertThat(getError("ALTER TABLE bookings ALTER trip TYPE text")).hasMessage("role=app");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE bookings ALTER trip TYPE text",
                "ALTER TABLE bookings ADD price int",
                "ALTER TABLE bookings ALTER trip SET DEFAULT compute(1)",
                "ALTER TABLE bookings ADD CHECK (day > 0)",
                "ALTER TABLE bookings ADD FOREIGN KEY (trip) REFERENCES trips",
                "CREATE TRIGGER report BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION report_role()"
            })
    void changeOfParentNeedsPrivilegeOnPartition(String statement) {
        createAdministratorsPartition("day");
        database.execute(REPORTING_TRIGGER_FUNCTION);
        assertThat(getError(statement).code()).isEqualTo("42501");
        database.executeScript("SET role = ordo; ALTER TABLE bookings_default OWNER TO app; SET role = app");
        database.execute(statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                // The partition inherits the trigger of app.
                """
                ALTER TABLE bookings_default ADD FOREIGN KEY (trip) REFERENCES trips ON DELETE CASCADE;
                ALTER TABLE bookings OWNER TO app;
                CREATE TRIGGER report BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION report_role()""",
                // The action on the administrator's table reaches the partition of app.
                """
                ALTER TABLE bookings ADD FOREIGN KEY (trip) REFERENCES trips ON DELETE CASCADE;
                ALTER TABLE bookings_default OWNER TO app;
                SET role = app;
                CREATE TRIGGER report BEFORE DELETE ON bookings_default FOR EACH ROW EXECUTE FUNCTION report_role()""",
                """
                ALTER TABLE bookings ADD FOREIGN KEY (trip) REFERENCES trips ON DELETE CASCADE;
                GRANT TRIGGER ON bookings, bookings_default TO app;
                SET role = app;
                CREATE TRIGGER report BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION report_role()"""
            })
    void referentialActionRunsTriggerAsItsAuthor(String script) {
        database.executeScript("SET role = app; " + REPORTING_TRIGGER_FUNCTION + "; SET role = ordo");
        database.executeScript("""
                CREATE TABLE bookings (day int, trip int) PARTITION BY RANGE (day);
                CREATE TABLE bookings_default PARTITION OF bookings DEFAULT;
                INSERT INTO bookings VALUES (50, 1);""" + script + "; SET role = app");
        assertThat(getError("DELETE FROM trips")).hasMessage("role=app");
    }

    @Test
    void referentialActionRunsAFunctionInTheCallersSchemaAsTheCaller() {
        database.executeScript("""
                CREATE SCHEMA own AUTHORIZATION app;
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE FUNCTION describe_caller() RETURNS text RETURN 'original as ' || current_user;
                CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', describe_caller(); END $$;
                CREATE TRIGGER report BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION report();
                SET role = app;
                CREATE FUNCTION own.describe_caller() RETURNS text RETURN 'replacement as ' || current_user;
                SET search_path = own, public;""");
        assertThat(getError("DELETE FROM trips")).hasMessage("replacement as app");
    }

    @Test
    void referentialActionGivesANamesakeOfTheCallerNoPrivileges() {
        database.executeScript("""
                CREATE SCHEMA shared;
                GRANT USAGE, CREATE ON SCHEMA shared TO app;
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE TABLE refunds (trip int);
                CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO refunds VALUES (OLD.trip); RETURN OLD; END $$;
                CREATE TRIGGER refund BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION refund();
                SET role = app;
                CREATE TABLE shared.refunds (trip int, role text DEFAULT current_user);
                SET search_path = shared, public;
                DELETE FROM trips""");
        assertThat(database.query("SELECT role FROM shared.refunds")).containsExactly("app");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PERFORM refund FROM public.terms",
                "PERFORM refund FROM public.\"Current terms\"",
                "PERFORM public.read_terms()",
                "INSERT INTO public.refunds DEFAULT VALUES",
                "INSERT INTO public.events VALUES (1)",
                "DELETE FROM public.seats",
                "TRUNCATE public.wagons CASCADE"
            })
    void referentialActionFindsANamesakeBehindARelation(String statement) {
        database.executeScript("""
                CREATE SCHEMA own AUTHORIZATION app;
                CREATE TABLE rates (amount int);
                CREATE FUNCTION get_refund() RETURNS int LANGUAGE plpgsql AS $$
                  BEGIN PERFORM FROM rates; RAISE 'role=%%', current_user; END $$;
                CREATE FUNCTION log_refund() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM public.get_refund(); END $$;
                CREATE VIEW terms AS SELECT get_refund() AS refund;
                CREATE VIEW "Current terms" AS TABLE terms;
                CREATE FUNCTION read_terms() RETURNS int RETURN (SELECT refund FROM terms);
                CREATE TABLE refunds (amount int DEFAULT get_refund());
                CREATE TABLE events (id int) PARTITION BY LIST (id);
                CREATE TABLE other_events PARTITION OF events DEFAULT;
                CREATE TRIGGER log_refund BEFORE INSERT ON other_events FOR EACH ROW EXECUTE FUNCTION log_refund();
                CREATE TABLE seats (id int PRIMARY KEY);
                CREATE TABLE holds (seat int REFERENCES seats ON DELETE CASCADE);
                INSERT INTO seats VALUES (1);
                INSERT INTO holds VALUES (1);
                CREATE TRIGGER log_refund BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION log_refund();
                GRANT ALL ON terms, "Current terms", refunds, events, seats TO app;
                CREATE TABLE wagons (id int PRIMARY KEY);
                CREATE TABLE cabins (id int PRIMARY KEY, wagon int REFERENCES wagons);
                CREATE TABLE berths (cabin int REFERENCES cabins ON DELETE RESTRICT);
                CREATE TRIGGER log_refund BEFORE TRUNCATE ON berths EXECUTE FUNCTION log_refund();
                GRANT ALL ON wagons, cabins, berths TO app;
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN OLD; END $$;
                CREATE TRIGGER cancel BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION cancel();
                SET role = app;
                CREATE TABLE own.rates (amount int)""".formatted(statement));
        assertThat(getError("DELETE FROM trips")).hasMessage("role=ordo");

        database.execute("SET search_path = own, public");
        assertThat(getError("DELETE FROM trips")).hasMessage("role=app");
    }

    /** Returns the error of a cascade whose trigger runs statement and reports its role, under a path that selects the table rates of app. */
    private SqlException getErrorBesideNamesake(String statement) {
        database.executeScript("""
                CREATE SCHEMA own AUTHORIZATION app;
                CREATE TABLE rates (amount int);
                CREATE TABLE customers (id int);
                GRANT ALL ON rates, customers TO app;
                CREATE FUNCTION read_rates() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM rates; RETURN NEW; END $$;
                CREATE TRIGGER read_rates AFTER UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION read_rates();
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RAISE 'role=%%', current_user; END $$;
                CREATE TRIGGER cancel BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION cancel();
                SET role = app;
                CREATE TABLE own.rates (amount int);
                SET search_path = own, public""".formatted(statement));
        return getError("DELETE FROM trips");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PERFORM FROM public.rates", "PERFORM PUBLIC.Rates.amount FROM Public.RATES"})
    void qualifiedNameHasNoSubstitute(String statement) {
        assertThat(getErrorBesideNamesake(statement)).hasMessage("role=ordo");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PERFORM FROM public.rates AS first, rates",
                "PERFORM public.amount FROM rates AS public",
                "PERFORM FROM -- in public.\n rates",
                "PERFORM FROM /* public.*/rates",
                "EXECUTE 'SELECT FROM ' || split_part('public.rates', '.', 2)"
            })
    void qualifiedNameDoesNotHideAnUnqualifiedUse(String statement) {
        assertThat(getErrorBesideNamesake(statement)).hasMessage("role=app");
    }

    @Test
    void qualifiedNameMayBeSplitByAnotherRoutine() {
        database.executeScript("""
                CREATE FUNCTION read_table(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT FROM ' || split_part(name, '.', 2); END $$""");

        assertThat(getErrorBesideNamesake("PERFORM public.read_table('public.rates')"))
                .hasMessage("role=app");
    }

    @Test
    void escapeSequenceDoesNotHideAName() {
        assertThat(getErrorBesideNamesake("EXECUTE E'SELECT FROM\\nrates'")).hasMessage("role=app");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PERFORM public.read_table()",
                "EXECUTE 'SELECT FROM ra' || 'tes'",
                "EXECUTE 'SELECT FROM ra' || 'tes WHERE amount = 1'",
                "EXECUTE 'TRUNCATE ra' || 'tes'",
                "EXECUTE 'SELECT NULL::ra' || 'tes'",
                "EXECUTE 'SELECT NULL::fa' || 're'",
                "EXECUTE 'DO $do$ BEGIN PERFORM FROM ra' || 'tes; END $do$'",
                "EXECUTE 'SELECT public.count_' || 'rows()'",
                "EXECUTE 'SELECT public.sum_ra' || 'tes()'",
                "EXECUTE 'UPDATE public.custo' || 'mers SET id = 1'",
                "PERFORM ('ra' || 'tes')::regclass",
                "PERFORM to_regclass('ra' || 'tes')",
                "PERFORM nextval('tick' || 'ets')"
            })
    void computedNameDoesNotResolveToASubstitute(String statement) {
        database.executeScript("""
                CREATE FUNCTION read_table(name text DEFAULT 'rates') RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT FROM ' || name; END $$;
                CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM rates); END $$;
                CREATE FUNCTION sum_rates() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(amount) FROM rates';
                CREATE TYPE fare AS ENUM ('full');
                CREATE SEQUENCE tickets""");
        var _ = getErrorBesideNamesake(statement);
        database.executeScript(
                "CREATE TYPE own.fare AS ENUM ('free'); CREATE SEQUENCE own.tickets; INSERT INTO customers VALUES (0); SET role = ordo");
        // The owner may select any table, and leaves its plans in the caches.
        assertThat(getError("DELETE FROM trips")).hasMessage("role=ordo");
        database.execute("SET role = app");

        assertThat(getError("DELETE FROM trips")).hasMessageContaining("caller's search_path selects \"own.");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXECUTE 'SELECT FROM own.ra' || 'tes'",
                "PERFORM ('public.ra' || 'tes')::regclass::text",
                "PERFORM public.read_own_table()",
                "EXECUTE 'SELECT FROM trips'"
            })
    void computedNameThatTheCallerHasNotSelectedResolves(String statement) {
        database.executeScript("""
                CREATE FUNCTION read_own_table() RETURNS void LANGUAGE plpgsql SET search_path = own AS $$ BEGIN EXECUTE 'SELECT FROM ra' || 'tes'; END $$""");
        assertThat(getErrorBesideNamesake(statement)).hasMessage("role=ordo");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PERFORM FROM \"public\".\"rates\"",
                "PERFORM FROM ordo.public.rates",
                "PERFORM rates.amount FROM public.rates"
            })
    void quotedQualifiedNameHasNoSubstitute(String statement) {
        assertThat(getErrorBesideNamesake(statement)).hasMessage("role=ordo");
    }

    @Test
    void triggerOfATableThatIsOnlyReadDoesNotChangeTheRoleOfAnAction() {
        assertThat(getErrorBesideNamesake("PERFORM FROM public.customers")).hasMessage("role=ordo");
    }

    @Test
    void cascadesExamineEachRoutineOnlyAFewTimesUnderAPathWithANamesake() {
        checkExaminedRoutineCount("PERFORM FROM trips");
    }

    @Test
    void cascadesThatWriteTheirParentExamineEachRoutineOnlyAFewTimes() {
        ExpectedFailure.assertStillFails(
                "examined routines", () -> checkExaminedRoutineCount("UPDATE trips SET id = id"));
    }

    private void checkExaminedRoutineCount(String triggerStatement) {
        int childCount = 20;
        database.execute("CREATE SCHEMA own AUTHORIZATION app");
        for (int index = 0; index < childCount; index++) {
            database.executeScript("""
                    CREATE TABLE child_%1$d (trip int REFERENCES trips ON DELETE CASCADE);
                    CREATE FUNCTION check_%1$d() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %2$s; RETURN OLD; END $$;
                    CREATE TRIGGER check_trip BEFORE DELETE ON child_%1$d FOR EACH ROW EXECUTE FUNCTION check_%1$d()""".formatted(index, triggerStatement));
        }
        database.executeScript("SET role = app; CREATE TABLE own.trips (id int)");
        Catalog catalog = new CatalogStore(List.of()).load(database.getTransaction());
        List<Routine> examinedRoutines = new ArrayList<>();
        for (int index = 0; index < childCount; index++) {
            Table child = (Table) catalog.getRelation(new QualifiedName("public", "child_" + index), List.of());
            // Each ForeignKeyLink has its own Namesakes, which runs this traversal.
            Namesakes namesakes = new Namesakes(catalog, child, () -> {
                examinedRoutines.addAll(ReachableRoutines.listForTable(child, catalog));
                return Set.of();
            });
            assertThat(namesakes.findSubstitute(List.of("own", "public"), catalog.getRole("ordo")))
                    .isNull();
        }

        assertThat(examinedRoutines.size()).as("examined routines").isLessThanOrEqualTo(4 * childCount);
    }

    /** Each of the cascades to the children of one parent would otherwise examine the code of all of them. */
    @Test
    void codeIsExaminedOnlyUnderAPathThatSelectsANamesake() {
        database.executeScript("""
                CREATE SCHEMA own AUTHORIZATION app;
                CREATE TABLE bookings (trip int CHECK (compute(trip) > 0));
                SET role = app;
                CREATE TABLE own.trips (id int)""");
        Catalog catalog = new CatalogStore(List.of()).load(database.getTransaction());
        Table table = (Table) catalog.getRelation(new QualifiedName("public", "bookings"), List.of());
        List<Table> examinedTables = new ArrayList<>();
        Namesakes namesakes = new Namesakes(catalog, table, () -> {
            examinedTables.add(table);
            return Set.of("trips");
        });

        assertThat(namesakes.findSubstitute(List.of("public"), catalog.getRole("ordo")))
                .isNull();
        assertThat(examinedTables).isEmpty();
        assertThat(namesakes.findSubstitute(List.of("own", "public"), catalog.getRole("ordo")))
                .isNotNull();
        assertThat(examinedTables).hasSize(1);
    }

    @Test
    void foreignKeysShareTheNamesakesOfTheirCatalog() {
        database.executeScript("""
                CREATE SCHEMA own;
                CREATE TABLE own.trips (id int);
                CREATE TABLE bookings (trip int CHECK (compute(trip) > 0))""");
        Catalog catalog = new CatalogStore(List.of()).load(database.getTransaction());
        Table table = (Table) catalog.getRelation(new QualifiedName("public", "bookings"), List.of());

        assertThat(new Namesakes(catalog, table).listGroups())
                .isNotEmpty()
                .isSameAs(new Namesakes(catalog, table).listGroups());
    }

    @Test
    void referentialActionKeepsTheMeaningOfAName() {
        database.executeScript("""
                CREATE ROLE auditor;
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE TABLE refunds (trip int);
                ALTER TABLE refunds OWNER TO auditor;
                CREATE SCHEMA archive;
                CREATE TABLE archive.refunds (trip int);
                CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO refunds VALUES (OLD.trip); RETURN OLD; END $$;
                CREATE TRIGGER refund BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION refund();
                SET role = app;
                SET search_path = public, archive;
                DELETE FROM trips;
                SET role = ordo""");
        assertThat(database.query("TABLE public.refunds")).containsExactly("1");
    }

    @Test
    void renamedLabelRunsNoOverloadAsAnotherOwner() {
        database.executeScript("""
                SET role = app;
                CREATE TYPE class AS ENUM ('a', 'b');
                SET role = ordo;
                CREATE FUNCTION fold(x varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN lower(x); END $$;
                CREATE TABLE seats (class class);
                CREATE INDEX ON seats (fold(class::text));
                INSERT INTO seats VALUES ('a');
                SET role = app;
                CREATE FUNCTION lower(x varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'role=%', current_user; END $$""");
        assertThat(getError("ALTER TYPE class RENAME VALUE 'b' TO 'c'").code()).isEqualTo("42501");
    }

    @Test
    void referentialActionRunsAnOverloadOfTheCallerAsTheCaller() {
        database.executeScript("""
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE FUNCTION describe_caller(bigint) RETURNS text RETURN 'original';
                CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', describe_caller(1); END $$;
                CREATE TRIGGER report BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION report();
                SET role = app;
                CREATE FUNCTION describe_caller(int) RETURNS text RETURN 'overload as ' || current_user""");
        assertThat(getError("DELETE FROM trips")).hasMessage("overload as app");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET role = app; ALTER FUNCTION report_role OWNER TO staff",
                "REVOKE TRIGGER ON bookings FROM app",
                "ALTER FUNCTION report_role OWNER TO ordo"
            })
    void triggerKeepsItsAuthor(String change) {
        database.executeScript("""
                CREATE ROLE staff;
                GRANT staff TO app;
                GRANT CREATE ON SCHEMA public TO staff;
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                GRANT TRIGGER ON bookings TO app;
                SET role = app;""" + REPORTING_TRIGGER_FUNCTION);
        database.execute("CREATE TRIGGER report BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION report_role()");
        database.executeScript("SET role = ordo; " + change + "; SET role = app");
        assertThat(getError("DELETE FROM trips")).hasMessage("role=app");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM trips", "SELECT clear_trips()"})
    void errorShowsNoRowToCallerUnderPolicy(String statement) {
        database.executeScript("""
                CREATE TABLE bookings (tenant text, trip int REFERENCES trips ON DELETE SET NULL CHECK (trip IS NOT NULL)) PARTITION BY LIST (tenant);
                CREATE TABLE bookings_default PARTITION OF bookings DEFAULT;
                INSERT INTO bookings VALUES ('other', 1);
                CREATE FUNCTION clear_trips() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'UPDATE bookings SET trip = NULL';
                ALTER TABLE bookings ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own_rows ON bookings USING (tenant = current_user);
                GRANT SELECT ON bookings TO app;""");
        assertThat(getError(statement).detail()).isEqualTo("Failing row contains (other, null).");
        database.execute("SET role = app");
        SqlException error = getError(statement);
        assertThat(error.code()).isEqualTo("23514");
        assertThat(error.detail()).isNull();
    }

    @Test
    void renamedLabelShowsNoKeyOfAnotherOwner() {
        database.executeScript("""
                SET role = app;
                CREATE TYPE class AS ENUM ('a', 'b');
                SET role = ordo;
                CREATE FUNCTION fold(x text) RETURNS text IMMUTABLE RETURN lower(x);
                CREATE TABLE secrets (secret text, class class);
                CREATE UNIQUE INDEX ON secrets (secret, fold(class::text));
                INSERT INTO secrets VALUES ('hidden', 'a'), ('hidden', 'b');
                SET role = app;""");
        SqlException error = getError("ALTER TYPE class RENAME VALUE 'b' TO 'A'");
        assertThat(error.code()).isEqualTo("23505");
        assertThat(error.detail()).isNull();
    }

    /** The administrator creates each trigger of a dump, and a cluster stores no author before version 6. */
    private void restoreTriggerOfApp(String definition) {
        database.executeScript("""
                CREATE TABLE bookings (trip int REFERENCES trips ON DELETE CASCADE);
                INSERT INTO bookings VALUES (1);
                CREATE SEQUENCE invoices;
                GRANT TRIGGER ON bookings TO app;
                %s;
                CREATE TRIGGER report BEFORE DELETE ON bookings FOR EACH ROW %s;
                SET role = app""".formatted(REPORTING_TRIGGER_FUNCTION, definition));
    }

    @Test
    void conditionOfAnUnknownAuthorGetsNoPrivilegeOfTheOwner() {
        restoreTriggerOfApp("WHEN (currval('invoices') < 0) EXECUTE FUNCTION report_role()");
        assertThat(getError("DELETE FROM trips")).hasMessageContaining("permission denied for sequence invoices");
    }

    @Test
    void harmlessConditionOfAnUnknownAuthorKeepsTheOwner() {
        restoreTriggerOfApp("WHEN (pg_trigger_depth() < 9 AND abs(OLD.trip) = 1) EXECUTE FUNCTION report_role()");
        assertThat(getError("DELETE FROM trips")).hasMessage("role=ordo");
    }

    /** The catalog is the same as after a restore of such a trigger of app. */
    @Test
    void ownersTriggerWithAnArgumentKeepsTheOwner() {
        restoreTriggerOfApp("EXECUTE FUNCTION report_role('audit_log')");
        assertThat(getError("DELETE FROM trips")).hasMessage("role=ordo");
    }

    @Test
    void argumentOfAnUnknownAuthorGetsNoPrivilegeOfTheOwner() {
        restoreTriggerOfApp("EXECUTE FUNCTION report_role('a statement of app')");
        SqlException error = getError("DELETE FROM trips");
        ExpectedFailure.assertStillFails("role=ordo", () -> assertThat(error).hasMessage("role=app"));
    }
}
