package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredCallsTest {
    private static final String BODY = " RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$";

    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createUsers() {
        database.executeScript("CREATE TABLE users (email varchar); INSERT INTO users VALUES ('Ann')");
    }

    private void assertRefused(String statement) {
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> database.execute(statement))
                .withMessageContaining("would call");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON users (lower(email))",
                "CREATE INDEX ON users (email) WHERE LOWER(email) = 'ann'",
                "ALTER TABLE users ADD CHECK (lower(email) <> '')",
                "ALTER TABLE users ADD folded text GENERATED ALWAYS AS (lower(email)) STORED",
                "ALTER TABLE users ALTER email SET DEFAULT lower('X'::varchar)",
                "CREATE VIEW folded AS SELECT lower(email) FROM users",
                "CREATE FUNCTION greet(name text DEFAULT lower('X'::varchar))" + BODY
            })
    void refusesOverloadThatCapturesStoredCall(String definition) {
        database.execute(definition);

        assertRefused("CREATE FUNCTION lower(varchar)" + BODY);
        database.execute("CREATE FUNCTION spare(varchar)" + BODY);
        assertRefused("ALTER FUNCTION spare RENAME TO lower");
        database.executeScript("CREATE SCHEMA extra; CREATE FUNCTION extra.lower(varchar)" + BODY);
        assertRefused("ALTER FUNCTION extra.lower SET SCHEMA public");

        database.execute("CREATE FUNCTION lower(integer)" + BODY);
        assertThat(database.query("SELECT email FROM users WHERE lower(email) = 'ann'"))
                .containsExactly("Ann");
    }

    @Test
    void refusesSchemaNameThatCapturesCallInView() {
        database.execute("CREATE VIEW folded AS SELECT lower(email) FROM users");
        database.executeScript("CREATE SCHEMA extra; CREATE FUNCTION extra.lower(varchar)" + BODY);

        assertRefused("ALTER SCHEMA extra RENAME TO " + database.getRoleName());
    }

    @Test
    void bindsDefinitionsWithTheirOwnersPrivileges() {
        database.executeScript("""
                CREATE ROLE developer; GRANT CREATE ON SCHEMA public TO developer;
                SET ROLE developer; CREATE TABLE notes (note text);
                SET ROLE %s; CREATE VIEW folded AS SELECT lower(email), note FROM users, notes;
                SET ROLE developer
                """.formatted(database.getRoleName()));

        database.execute("CREATE FUNCTION lower(integer)" + BODY);
        database.execute("ALTER TABLE notes ADD author text");
        assertRefused("CREATE FUNCTION lower(varchar)" + BODY);
    }
}
