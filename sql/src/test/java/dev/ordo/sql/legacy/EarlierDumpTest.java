package dev.ordo.sql.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dump of release 0.3.0 has standard bodies as marked strings, in the order of their names, so a body can precede its callee. */
class EarlierDumpTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void startRestore() {
        database.execute("SET search_path = ''");
    }

    private void restoreFunction(String signature, String expression) {
        database.execute("CREATE FUNCTION public.%s RETURNS text LANGUAGE sql AS $$/* SQL-standard body */ SELECT %s$$"
                .formatted(signature, expression));
    }

    @Test
    void bodyCallsALaterRoutineWithTheNameOfABuiltInFunction() {
        restoreFunction("get_code(code varchar)", "public.reverse(code) || pg_catalog.reverse(code)");
        restoreFunction("reverse(code varchar)", "'own '");
        assertThat(database.query("SELECT public.get_code('xyz')")).containsExactly("own zyx");
    }

    @ParameterizedTest
    @ValueSource(strings = {"date", "max", "isfinite", "coalesce"})
    void restoredBodyPassesItsLiteralToALaterRoutine(String name) {
        restoreFunction("a()", "public.\"%s\"('2020-1-2 23:00-11')".formatted(name));
        restoreFunction("\"%s\"(code text)".formatted(name), "code");
        assertThat(database.query("SELECT public.a()")).containsExactly("2020-1-2 23:00-11");
    }

    @Test
    void restoredBodyCallsTheBestOfTheOverloadsThatFollowIt() {
        restoreFunction("a()", "public.f(5)");
        restoreFunction("f(value bigint)", "'bigint'");
        restoreFunction("f(value boolean)", "public.f(5)");
        restoreFunction("f(value integer)", "'integer'");
        assertThat(database.query("SELECT public.a() || ' ' || public.f(true)")).containsExactly("integer integer");
    }

    /** pg_dump writes this order if an earlier object depends on the first overload. */
    @Test
    void restoredBodyStandsBetweenTwoOverloads() {
        restoreFunction("f(value bigint)", "'bigint'");
        restoreFunction("a()", "public.f(5)");
        restoreFunction("f(value integer)", "'integer'");
        assertThat(database.query("SELECT public.a()")).containsExactly("integer");
    }
}
