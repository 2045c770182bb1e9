package dev.ordo.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.Resources;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParserTest {
    static String readCorpus() throws IOException {
        return Resources.toString(Resources.getResource(ParserTest.class, "statements.sql"), StandardCharsets.UTF_8);
    }

    private static Expression parse(String text) {
        return Parser.parseExpression(text).expression();
    }

    private static SqlException getError(String script) {
        return catchThrowableOfType(SqlException.class, () -> Parser.parseScript(script));
    }

    @Test
    void splitsScriptIntoTextsThatParseToEqualTrees() throws IOException {
        String script = readCorpus();
        List<ParsedStatement> statements = Parser.parseScript(script);

        assertThat(statements).hasSize((int) script.lines().count());
        for (ParsedStatement parsed : statements) {
            assertThat(script.substring(parsed.offset())).startsWith(parsed.text() + ";");
            if (!(parsed.statement() instanceof SessionStatement)) {
                assertThat(Parser.parseStatement(parsed.text()).statement()).isEqualTo(parsed.statement());
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " <=> ", quoteCharacter = '`', textBlock = """
            a + b * c ^ d <=> a + (b * (c ^ d))
            a - b - c <=> (a - b) - c
            -a ^ b <=> (-a) ^ b
            -a::int <=> -(a::int)
            a || b + c <=> a || (b + c)
            a<-1 <=> a < (-1)
            NOT a = b AND c OR d <=> ((NOT (a = b)) AND c) OR d
            a = b IS NULL <=> (a = b) IS NULL
            a BETWEEN b AND c AND d <=> (a BETWEEN b AND c) AND d
            a IN (1) = b LIKE c <=> (a IN (1)) = (b ~~ c)
            a NOT IN (SELECT 1) <=> NOT (a = ANY (SELECT 1))
            ((SELECT 1) + 2) <=> (SELECT 1) + 2
            a IN ((SELECT 1) UNION SELECT 2) <=> a IN (SELECT 1 UNION SELECT 2)
            a AT TIME ZONE b + c <=> timezone(b, a) + c
            trim(LEADING 'x' FROM a) <=> ltrim(a, 'x')
            substring(a FOR 2) <=> substring(a, 1, 2)
            character varying(3) 'a' <=> 'a'::varchar(3)
            a::char <=> a::bpchar(1)
            a OPERATOR(pg_catalog.~) b COLLATE "C" <=> a ~ b
            E'\\101\\x42\\u0043''' <=> 'ABC'''
            $q$a'b$q$ <=> 'a''b'
            "a" /* x /* nested */ y */ != A <=> a <> a
            """)
    void parsesEquivalentExpressionsToEqualTrees(String text, String equivalent) {
        assertThat(parse(text)).isEqualTo(parse(equivalent));
    }

    @Test
    void foldsSignIntoNumericLiterals() {
        assertThat(parse("-9223372036854775808")).isEqualTo(new Expression.IntegerLiteral(Long.MIN_VALUE));
        assertThat(parse("9223372036854775808")).isEqualTo(new Expression.NumericLiteral("9223372036854775808"));
    }

    @Test
    void acceptsByteOrderMarkAndCarriageReturns() {
        assertThat(Parser.parseScript("\uFEFF-- comment\r\nSELECT 'a'\r\n'b', $2;\r\n;"))
                .singleElement()
                .satisfies(parsed -> {
                    assertThat(parsed.statement())
                            .isEqualTo(Parser.parseStatement("SELECT 'ab', $2").statement());
                    assertThat(parsed.parameterCount()).isEqualTo(2);
                });
    }

    @Test
    void mapsUnparenthesizedCopyOptions() {
        var copy = (SessionStatement.Copy) Parser.parseStatement("COPY t FROM STDIN CSV HEADER NULL AS 'x'")
                .statement();

        assertThat(copy.options())
                .isEqualTo(Map.of("format", List.of("csv"), "header", List.of(), "null", List.of("x")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 FROM WHERE | 42601 | 15 | "WHERE"
            SELECT 1; SELEC 2 | 42601 | 11 | "SELEC"
            SELECT (1 | 42601 | 10 | end of input
            SELECT 1 < 2 < 3 | 42601 | 14 | "<"
            SELECT 'a | 42601 | 8 | unterminated quoted string
            SELECT 1a | 42601 | 8 | trailing junk
            SELECT E'\\xff' | 22021 | 8 | invalid byte sequence
            SELECT $0 | 42P02 | 8 | $0
            CREATE EVENT TRIGGER t ON sql_drop | 0A000 | 8 | CREATE EVENT TRIGGER
            CREATE RECURSIVE VIEW v AS SELECT 1 | 0A000 | 8 | CREATE RECURSIVE VIEW
            CLUSTER t | 0A000 | 1 | CLUSTER
            SELECT 1 INTO t | 0A000 | 10 | SELECT INTO
            CREATE INDEX ON t USING gin (a) | 0A000 | 25 | gin
            """)
    void reportsErrorWithPosition(String script, String code, int position, String messagePart) {
        SqlException error = getError(script);

        assertThat(error.code()).isEqualTo(code);
        assertThat(error.position()).isEqualTo(position);
        assertThat(error).hasMessageContaining(messagePart);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `SELECT ` | ( | 1 | )
            `SELECT ` | `NOT ` | a | ``
            `SELECT ` | f( | 1 | )
            `SELECT ` | `(SELECT ` | 1 | )
            `SELECT ` | `CASE WHEN a THEN ` | 1 | ` END`
            `SELECT ` | `` | 1 | +1
            `SELECT ` | `` | a | ::text
            `SELECT ` | `` | a | [1]
            `` | `` | SELECT 1 | ` UNION SELECT 1`
            `SELECT FROM ` | `` | t | ` CROSS JOIN t`
            `SELECT FROM ` | `` | t | `, t`
            `SELECT FROM ` | `(SELECT FROM ` | t | ) s
            """)
    void limitsDepthOnSmallStack(String start, String prefix, String core, String suffix) throws Exception {
        FutureTask<SqlException> task = new FutureTask<>(() -> {
            Parser.parseScript(start + prefix.repeat(50) + core + suffix.repeat(50));
            return getError(start + prefix.repeat(100_000) + core + suffix.repeat(100_000));
        });
        Thread.ofPlatform().stackSize(512 << 10).start(task);

        assertThat(task.get().code()).isEqualTo("54001");
    }

    @Test
    void limitsTokenCount() {
        assertThat(getError("VALUES (1)" + ",(1)".repeat(500_000)).code()).isEqualTo("54000");
    }

    @Test
    void acceptsLongFlatLists() {
        assertThat(((Expression.Or) parse("a = 1" + " OR a = 1 + 2".repeat(10_000))).operands())
                .hasSize(10_001);
        assertThat(Parser.parseScript("SELECT 1 + 1 FROM a, b;".repeat(1000))).hasSize(1000);
    }
}
