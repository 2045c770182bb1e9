package dev.ordo.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** All builds of one released cluster version must replay the same syntax. */
class ReplayableSyntaxTest {
    private static final Pattern KEYWORD_LITERAL = Pattern.compile("\"([a-z_]+)\"");

    @ParameterizedTest
    @CsvFileSource(resources = "/replayable-keywords.csv")
    void parserHasNoUnlistedKeyword(String parserName, String keywords) throws IOException {
        String source = Files.readString(Path.of("src/main/java/dev/ordo/sql", parserName + ".java"));

        assertThat(KEYWORD_LITERAL.matcher(source).results().map(match -> match.group(1)))
                .as("new syntax needs an unreleased cluster version; then add it to replayable-keywords.csv")
                .isNotEmpty()
                .isSubsetOf(Splitter.on(' ').splitToList(keywords));
    }
}
