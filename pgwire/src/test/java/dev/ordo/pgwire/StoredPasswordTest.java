package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.statemachine.message.MessageCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A password that a routine sets reaches neither the log nor the change stream. */
class StoredPasswordTest extends ServerFixture {
    private static final String PASSWORD = "open-sesame";

    /** A slash separates transactions. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE FUNCTION add_clerk() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CREATE USER clerk PASSWORD 'open-sesame'; END $$ / SELECT add_clerk()",
                "CREATE PROCEDURE add_clerk() LANGUAGE sql AS 'CREATE USER clerk; ALTER ROLE clerk PASSWORD ''open-sesame''' / CALL add_clerk()",
                "CREATE PROCEDURE add_clerk() LANGUAGE sql AS $$ CREATE GROUP clerk LOGIN PASSWORD 'open-sesame' $$ / CALL add_clerk()",
                "DO $$ BEGIN CREATE FUNCTION add_clerk() RETURNS void LANGUAGE sql AS $f$ CREATE USER clerk PASSWORD 'open-sesame' $f$; PERFORM add_clerk(); END $$",
                "CREATE PROCEDURE add_clerk() LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE USER clerk PASSWORD ''open-sesame'''; END $$ / CALL add_clerk()",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE USER ' || quote_ident(name) || ' PASSWORD ''open-sesame'''; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format($s$CREATE USER %I PASSWORD 'open-sesame'$s$, name); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('DO $d$ BEGIN CREATE USER %I PASSWORD ''open-sesame''; PERFORM %L; END $d$', name, name); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE USER clerk PASSWORD ''open' || '-sesame'''; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE ' || 'USER ' || name || ' PASSWORD ' || $s$'open-sesame'$s$; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE ('CREATE USER \"' || name || '\" PASSWORD ''open-sesame'''); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE '-- A comment' || chr(10) || 'CREATE USER clerk PASSWORD ''open-sesame'''; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE USER clerk ' || CASE name WHEN 'o''neil' THEN '' ELSE 'PASSWORD ''open-sesame''' END; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER %I PASSWORD ' || '''open-' || 'sesame''', name); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER %I PASSWORD ', name) || '''open-sesame''; SELECT 7 % 2'; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE USER clerk PASSWORD ' || quote_literal('open-sesame'); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER %I PASSWORD %L', lower(left(name, 9)), 'open-sesame'); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER %2$I PASSWORD ''%1$s''', 'open-sesame', name); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ DECLARE secret text := 'open-sesame'; BEGIN EXECUTE format('CREATE USER clerk PASSWORD %L', secret); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ DECLARE n int; secret CONSTANT varchar DEFAULT 'open-sesame'; BEGIN EXECUTE 'CREATE USER clerk PASSWORD ''' || secret || ''''; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER %1$I PASSWORD ''open-sesame''; GRANT SELECT ON seats TO %1$I', name); END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DO $d$ BEGIN CREATE USER ' || name || ' PASSWORD ''open-sesame''; END $d$'; END $$ / CALL add_clerk('clerk')",
                "CREATE PROCEDURE install() LANGUAGE plpgsql AS $$ BEGIN CREATE PROCEDURE add_clerk() LANGUAGE sql AS $f$ CREATE USER clerk PASSWORD 'open-sesame' $f$; END $$ / CALL install() / CALL add_clerk()",
                "CREATE PROCEDURE add_clerk(secret text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER clerk PASSWORD ''%s''', secret); END $$ / CALL add_clerk('open-sesame')",
                "CREATE PROCEDURE add_clerk(secret text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE replace('CREATE USER clerk PASSWORD ''?''', '?', secret); END $$ / CALL add_clerk('open-sesame')",
                "CREATE PROCEDURE add_clerk(secret text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE USER clerk PASSWORD ''' || secret || ''''; END $$ / CALL add_clerk('open-sesame')",
                "CREATE PROCEDURE add_clerk(secret text) LANGUAGE plpgsql AS $$ BEGIN UPDATE seats SET sold = 1; EXECUTE format('CREATE USER clerk PASSWORD %L', secret); END $$ / CALL add_clerk('open-sesame')"
            })
    void onlyTheVerifierIsOrdered(String transactions) throws IOException {
        client.queryRows("CREATE PUBLICATION sales FOR ALL TABLES");
        client.queryRows("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
        List<String> messages = new CopyOnWriteArrayList<>();
        server.engine.messageListener = message -> messages.add(
                new String(MessageCodec.encodeMessage(message).toByteArray(), StandardCharsets.ISO_8859_1));
        for (String text : transactions.split(" / ", -1)) {
            client.queryRows(text);
        }

        assertThat(messages).anyMatch(message -> message.contains("SCRAM-SHA-256$"));
        assertThat(messages).noneMatch(message -> message.contains("sesame"));
        try (WireClient clerk = server.openSocket()) {
            assertThat(clerk.logIn("clerk", PASSWORD, Map.of())).endsWith("Z:I");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DECLARE secret text := 'open-sesame'; BEGIN EXECUTE format('CREATE USER clerk PASSWORD %L', secret); RETURN secret",
                "DECLARE secret text := 'open'; BEGIN EXECUTE format('CREATE USER clerk PASSWORD ''%s-sesame''', secret); RETURN 'open-sesame'",
                "DECLARE secret varchar(11) := 'open-sesame'; BEGIN EXECUTE format('CREATE USER clerk PASSWORD %L', secret); RETURN 'open-sesame'",
                "DECLARE result text; BEGIN EXECUTE format('CREATE USER clerk PASSWORD %1$L; SELECT %1$L', 'open-sesame') INTO result; RETURN result",
                "BEGIN EXECUTE format('CREATE USER %*s PASSWORD %L', '9', 'clerk', 'open-sesame'); RETURN 'open-sesame'",
                "BEGIN EXECUTE format(concat('CREATE USER %I') || ' PASSWORD %L', 'clerk', 'open-sesame'); RETURN 'open-sesame'"
            })
    void constantWithAnotherUseKeepsItsValue(String code) throws IOException {
        client.queryRows("CREATE FUNCTION add_clerk() RETURNS text LANGUAGE plpgsql AS $$ " + code + "; END $$");

        assertThat(client.queryRows("SELECT add_clerk()")).containsExactly(PASSWORD);
        try (WireClient clerk = server.openSocket()) {
            assertThat(clerk.logIn("clerk", PASSWORD, Map.of())).endsWith("Z:I");
        }
    }

    @Test
    void md5ConstantFailsOnlyWhenItsStatementRuns() throws IOException {
        client.queryRows("CREATE PROCEDURE add_clerk() LANGUAGE plpgsql AS $$ BEGIN CREATE USER clerk PASSWORD 'md5"
                + "0".repeat(32) + "'; END $$");

        assertThat(client.query("CALL add_clerk()")).contains("E:0A000");
    }

    @Test
    void valueOfAnOuterCommandKeepsItsQuotes() throws IOException {
        client.queryRows("""
                CREATE TABLE names (name text);
                CREATE PROCEDURE add_clerk(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format($f$
                  DO $d$ BEGIN EXECUTE 'CREATE USER clerk PASSWORD ''open-sesame''; ' || $s$INSERT INTO names VALUES (%L)$s$; END $d$
                $f$, name); END $$""");
        client.queryRows("CALL add_clerk('o''neil')");

        assertThat(client.queryRows("TABLE names")).containsExactly("o'neil");
        assertThat(client.queryRows("SELECT prosrc LIKE '%sesame%' FROM pg_proc WHERE proname = 'add_clerk'"))
                .containsExactly("f");
    }

    @ParameterizedTest
    @ValueSource(strings = {"signup.secret", "md5(signup.secret)", "signup.secret::text"})
    void computedPasswordChangesNoLaterCommand(String password) throws IOException {
        client.queryRows("""
                CREATE FUNCTION add_clerk() RETURNS text LANGUAGE plpgsql AS $$
                DECLARE signup record; action text := 'created'; first_text text; second_text text;
                BEGIN
                  SELECT 'open-sesame'::text AS secret INTO signup;
                  EXECUTE format('CREATE USER clerk PASSWORD %%L', %1$s);
                  EXECUTE format('SELECT %%L', 'user') INTO first_text;
                  EXECUTE format('ALTER USER clerk PASSWORD %%L', %1$s);
                  EXECUTE format('SELECT %%L', action) INTO second_text;
                  RETURN first_text || ' ' || second_text;
                END $$""".formatted(password));

        assertThat(client.queryRows("SELECT add_clerk()")).containsExactly("user created");
    }

    @Test
    void identifierInAPasswordKeepsItsValue() throws IOException {
        client.queryRows(
                "CREATE PROCEDURE add_clerk() LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE USER clerk PASSWORD ''%I''', 'sesame'); END $$");
        client.queryRows("CALL add_clerk()");

        try (WireClient clerk = server.openSocket()) {
            assertThat(clerk.logIn("clerk", "sesame", Map.of())).endsWith("Z:I");
        }
    }

    @Test
    void passwordInAVariableIsNotStored() throws IOException {
        client.queryRows(
                "CREATE PROCEDURE add_clerk() LANGUAGE plpgsql AS $$ DECLARE secret text := 'open-sesame'; BEGIN EXECUTE format('CREATE USER clerk PASSWORD %L', secret); END $$");

        assertThat(client.queryRows("SELECT prosrc FROM pg_proc WHERE proname = 'add_clerk'"))
                .singleElement()
                .asString()
                .doesNotContain(PASSWORD);
    }

    /** Such a constant cannot be told from any other string. */
    @Test
    void passwordThatAnotherRoutineSetsIsNotStored() throws IOException {
        client.queryRows(
                "CREATE PROCEDURE add_clerk() LANGUAGE plpgsql AS $$ BEGIN CALL add_user('clerk', 'open-sesame'); END $$");

        List<String> bodies = client.queryRows("SELECT prosrc FROM pg_proc WHERE proname = 'add_clerk'");

        ExpectedFailure.assertStillFails(
                PASSWORD, () -> assertThat(bodies.getFirst()).doesNotContain(PASSWORD));
    }
}
