package dev.ordo.sql.function;

import static dev.ordo.sql.type.SampleValues.CONTEXT;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.JSONB;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.UNKNOWN;
import static dev.ordo.sql.type.Types.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitsAndResolutionTest {
    private static final FunctionRegistry REGISTRY = FunctionRegistry.getBuiltin();
    private static final SqlType CLASS = SqlType.createEnum(
            20_000, 20_001, "class", List.of(new EnumLabel("second", 20), new EnumLabel("first", 10)));

    @Test
    void oversizedResultsAreRefused() {
        assertState("54000", () -> callFunction("repeat", "ab", "2000000000"));
        assertState("54000", () -> callFunction("lpad", "a", "2000000000"));
        assertState("54000", () -> callFunction("replace", "a".repeat(10_000), "a", "b".repeat(10_000)));
        assertState("54000", () -> TextFormat.parse(JSONB, "[".repeat(100_000), CONTEXT));
        assertState("22003", () -> TextFormat.parse(NUMERIC, "1e999999999", CONTEXT));
    }

    @Test
    void patternMatchingHasBoundedWork() {
        assertThat(callFunction("regexp_like", "a".repeat(10_000), "^(a+)+b")).isEqualTo(false);
        assertThat(callFunction("~~", "a".repeat(10_000), "%a".repeat(50) + "b"))
                .isEqualTo(false);
        assertState("54000", () -> callFunction("regexp_like", "a", "((a{100}){100}){100}"));
        assertState("54000", () -> callFunction("~~", "a".repeat(100_000), "%" + "a".repeat(50_000) + "b"));
        assertState("0A000", () -> callFunction("regexp_like", "aa", "(a)\\1"));
    }

    @Test
    void escapeClausesAreTranslated() {
        assertThat(callFunction("like_escape", "a#%\\##", "#")).isEqualTo("a\\%\\\\\\#");
        assertThat(callFunction("regexp_like", "a.c", (String) callFunction("similar_to_escape", "(a|b).%")))
                .isEqualTo(true);
        assertThat(callFunction("regexp_like", "abc", (String) callFunction("similar_to_escape", "(a|b).%")))
                .isEqualTo(false);
    }

    @Test
    void enumLiteralsTakeTheTypeOfTheOtherOperand() {
        ResolvedFunction lessThan = REGISTRY.resolveOperator("<", CLASS, UNKNOWN);
        assertThat(lessThan.argumentTypes()).containsExactly(CLASS, CLASS);
        assertThat(((FunctionBody.Binary) lessThan.body())
                        .applyBinary(
                                CONTEXT,
                                TextFormat.parse(CLASS, "first", CONTEXT),
                                TextFormat.parse(CLASS, "second", CONTEXT)))
                .isEqualTo(true);
        assertThat(REGISTRY.resolveFunction("max", List.of(CLASS)).returnType()).isEqualTo(CLASS);
        assertState("22P02", () -> TextFormat.parse(CLASS, "third", CONTEXT));
        assertState("42883", () -> REGISTRY.resolveOperator("=", CLASS, TEXT));
    }

    @Test
    void assignmentRefusesWhatAnExplicitCastTruncates() {
        SqlType varchar2 = Types.applyModifiers(VARCHAR, List.of(2));
        assertThat(Casts.resolve(TEXT, varchar2, CastContext.EXPLICIT).apply("abc", CONTEXT))
                .isEqualTo("ab");
        assertThat(Casts.resolve(TEXT, varchar2, CastContext.ASSIGNMENT).apply("ab  ", CONTEXT))
                .isEqualTo("ab");
        assertState(
                "22001",
                () -> Casts.resolve(TEXT, varchar2, CastContext.ASSIGNMENT).apply("abc", CONTEXT));
        assertThat(Casts.find(TEXT, INT4, CastContext.ASSIGNMENT)).isNull();
    }

    @Test
    void commonTypeFollowsImplicitCasts() {
        assertThat(Casts.resolveCommonType(List.of(INT4, UNKNOWN, NUMERIC), "CASE"))
                .isEqualTo(NUMERIC);
        assertThat(Casts.resolveCommonType(List.of(UNKNOWN, UNKNOWN), "CASE")).isEqualTo(TEXT);
        assertState("42804", () -> Casts.resolveCommonType(List.of(INT4, TEXT), "CASE"));
    }

    @Test
    void everyNameIsClassified() {
        assertThat(REGISTRY.listNames().stream().filter(REGISTRY::isAggregate))
                .contains("count", "min", "jsonb_agg")
                .doesNotContain("=");
        assertThat(REGISTRY.listNames().stream().filter(REGISTRY::isSetReturning))
                .contains("unnest", "generate_series")
                .doesNotContain("count");
    }

    private static Object callFunction(String name, String... literals) {
        ResolvedFunction function = REGISTRY.resolveFunction(name, Collections.nCopies(literals.length, UNKNOWN));
        Object[] values = new Object[literals.length];
        Arrays.setAll(values, i -> TextFormat.parse(function.argumentTypes().get(i), literals[i], CONTEXT));
        return ((FunctionBody.Scalar) function.body()).apply(CONTEXT, values);
    }

    private static void assertState(String expectedCode, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.code()).isEqualTo(expectedCode));
    }
}
