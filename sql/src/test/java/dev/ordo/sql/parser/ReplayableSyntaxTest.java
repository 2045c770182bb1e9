package dev.ordo.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** A site of the previous release aborts a replay whose syntax it does not know, so new syntax must be gated. */
class ReplayableSyntaxTest {
    private static final Pattern KEYWORD_LITERAL = Pattern.compile("\"([a-z_]+)\"");

    @ParameterizedTest
    @CsvFileSource(resources = "/replayable-keywords.csv")
    void parserHasNoUnlistedKeyword(String parserName, String keywords) throws IOException {
        String source = Files.readString(Path.of("src/main/java/dev/ordo/sql", parserName + ".java"));

        assertThat(KEYWORD_LITERAL.matcher(source).results().map(match -> match.group(1)))
                .as("keep new syntax out of replay at earlier cluster versions, then add it to replayable-keywords.csv")
                .isNotEmpty()
                .isSubsetOf(Splitter.on(' ').splitToList(keywords));
    }
}
