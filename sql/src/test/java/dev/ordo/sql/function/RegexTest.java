package dev.ordo.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ^[a-zÀ-ỹ ]+$;                     i;  NGUYỄN Văn; true
            ^[a-zÀ-ỹ ]+$;                     i;  Nguyen 1;   false
            ^[^ä-öa]$;                        i;  Ä;          false
            ^[^ä-öa]$;                        i;  B;          true
            ^[]ä]+[-é]$;                      i;  Ä]-;        true
            ^\\x{e4}\\w{2}$;                  i;  Äbc;        true
            [\\x{1c80}-\\x{1c88}];            i;  x;          false
            (?i)^(?:école)+$;                 ''; ÉCOLEécole; true
            (a{90})(?i){90}(?i){90}(?i){90};  ''; a;          2201B
            (a?){50}(?i){40}(?i){40};         ''; a;          2201B
            (?:(?:a{90}){90}){90};            ''; a;          54000
            [ä;                               i;  a;          2201B
            a(?=b);                           ''; a;          0A000
            """)
    void matchesOrRefuses(String pattern, String options, String text, String expected) {
        String result;
        try {
            result = String.valueOf(Regex.compile(ConstantContext.INSTANCE, pattern, options)
                    .findMatches(ConstantContext.INSTANCE, text, false, _ -> {}));
        } catch (SqlException e) {
            result = e.code();
        }
        assertThat(result).isEqualTo(expected);
    }
}
