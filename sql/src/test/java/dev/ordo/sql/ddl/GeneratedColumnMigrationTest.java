package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratedColumnMigrationTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createTable() {
        database.executeScript("""
                CREATE TABLE fares (id int PRIMARY KEY, total numeric, note int, share numeric(10, 2) GENERATED ALWAYS AS (total / 8) STORED);
                INSERT INTO fares VALUES (1, 1, 0)""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"numeric", "numeric(12, 4)", "float8"})
    void valueGainsDigitsOnlyWhenItsInputIsAssigned(String newType) {
        database.executeScript("""
                ALTER TABLE fares ALTER share TYPE %s; UPDATE fares SET note = 1; ALTER TABLE fares ALTER note TYPE text;
                INSERT INTO fares VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET note = 2""".formatted(newType));
        assertThat(database.query("SELECT share::float8 FROM fares")).containsExactly("0.13");
        assertThat(database.query("UPDATE fares SET total = total RETURNING share::float8"))
                .containsExactly("0.125");
    }

    @Test
    void everyUpdateComputesAnUnvalidatedExpression() {
        database.executeScript(
                "ALTER TABLE fares ALTER share TYPE numeric; ALTER TABLE fares ALTER share SET EXPRESSION AS (total * 2) NOT VALID");
        assertThat(database.query("UPDATE fares SET note = 1 RETURNING share")).containsExactly("2");
    }

    @Test
    void functionWithAnEmptySearchPathCannotStoreAGeneratedValue() {
        database.execute("""
                CREATE FUNCTION add_fare() RETURNS void SET search_path = '' LANGUAGE plpgsql
                  AS $$ BEGIN EXECUTE 'INSERT INTO public.fares VALUES (2, 8, 0, 5)'; END $$""");
        assertThatThrownBy(() -> database.execute("SELECT add_fare()")).hasMessageContaining("non-DEFAULT value");
    }
}
