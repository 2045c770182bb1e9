package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredCallsTest {
    private static final String BODY = " RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$";

    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createUsers() {
        database.executeScript("CREATE TABLE users (email varchar); INSERT INTO users VALUES ('Ann')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE INDEX ON users (lower(email))                  | SELECT 'bob' FROM users WHERE pg_catalog.lower(email) = 'bob'
            CREATE INDEX ON users (email) WHERE LOWER(email) = 'bob' | SELECT 'bob' FROM users WHERE pg_catalog.lower(email) = 'bob'
            ALTER TABLE users ADD CHECK (lower(email) <> 'other') | SELECT 'bob' FROM users WHERE email = 'Bob'
            ALTER TABLE users ADD folded text GENERATED ALWAYS AS (lower(email)) STORED | SELECT max(folded) FROM users
            ALTER TABLE users ADD folded text DEFAULT lower('Bob'::varchar) | SELECT max(folded) FROM users
            CREATE VIEW folded AS SELECT lower(email) FROM users  | SELECT max(lower) FROM folded
            CREATE FUNCTION greet(name text DEFAULT lower('Bob'::varchar)) RETURNS text LANGUAGE sql AS 'SELECT name' | SELECT greet()
            """)
    void overloadCapturesNoStoredCall(String definition, String query) {
        for (String change : List.of(
                "CREATE FUNCTION lower(varchar)" + BODY,
                "CREATE FUNCTION lower(varchar, int)" + BODY
                        + "; CREATE OR REPLACE FUNCTION lower(varchar, int DEFAULT 0)" + BODY,
                "CREATE FUNCTION spare(varchar)" + BODY + "; ALTER FUNCTION spare RENAME TO lower",
                "CREATE SCHEMA extra; CREATE FUNCTION extra.lower(varchar)" + BODY
                        + "; ALTER FUNCTION extra.lower SET SCHEMA public")) {
            database.executeScript("BEGIN; %s; %s; INSERT INTO users VALUES ('Bob')".formatted(definition, change));
            assertThat(database.query(query)).as(change).containsExactly("bob");
            database.execute("ROLLBACK");
        }
    }

    @Test
    void renamedSchemaCapturesNoCallInView() {
        database.execute("CREATE VIEW folded AS SELECT lower(email) FROM users");
        database.executeScript("CREATE SCHEMA extra; CREATE FUNCTION extra.lower(varchar)" + BODY);

        database.execute("ALTER SCHEMA extra RENAME TO " + database.getRoleName());

        assertThat(database.query("SELECT * FROM folded")).containsExactly("ann");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            trim(email)                           | btrim(varchar)
            substring(email FROM 2)               | substring(varchar, int)
            email LIKE email ESCAPE '!'           | like_escape(varchar, text)
            fold(email)                           | fold(varchar)
            fold(email, 1), fold(email) AS second | fold(varchar, int DEFAULT 0)
            """)
    void keepsItsRoutineBesideAnOverloadInTheSameSchema(String items, String signature) {
        database.executeScript("CREATE FUNCTION fold(text)" + BODY + "; CREATE FUNCTION fold(varchar, int)" + BODY);
        database.execute("CREATE VIEW folded AS SELECT " + items + " FROM users");

        String query = "SELECT refobjid FROM pg_depend WHERE objid = 'folded'::regclass";
        List<String> expectedOids = database.query(query);
        database.execute("CREATE OR REPLACE FUNCTION public." + signature + BODY);
        assertThat(database.query(query)).isEqualTo(expectedOids);
    }

    @Test
    void protectsViewWhoseOwnerLacksAPrivilege() {
        database.executeScript("""
                CREATE ROLE reporter;
                CREATE ROLE developer;
                GRANT CREATE ON SCHEMA public TO developer;
                CREATE VIEW folded AS SELECT lower(email) FROM users;
                ALTER VIEW folded OWNER TO reporter;
                SET ROLE developer;
                CREATE FUNCTION lower(varchar) %s;
                SET ROLE %s;
                GRANT SELECT ON users TO reporter
                """.formatted(BODY, database.getRoleName()));

        assertThat(database.query("SELECT * FROM folded")).containsExactly("ann");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"nextval\"('\"public\".\"numbers\"'::\"regclass\")",
                "nextval(CAST('numbers' AS regclass))",
                "currval('numbers')"
            })
    void defaultDependsOnItsSequenceInAnySpelling(String value) {
        database.executeScript("CREATE SEQUENCE numbers; CREATE TABLE tickets (id bigint DEFAULT " + value + ")");

        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> database.execute("DROP SEQUENCE numbers"))
                .withMessageContaining("other objects depend on it");
    }
}
