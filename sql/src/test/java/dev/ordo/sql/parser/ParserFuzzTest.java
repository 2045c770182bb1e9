package dev.ordo.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.error.SqlException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Mutates valid statements. Set {@code -Dfuzz.seed} and {@code -Dfuzz.iterations} for other or longer runs. */
class ParserFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 200_000);
    private static final String SPECIAL_CHARACTERS = "'\"$\\()[]/*-.:;%eEuUx09 \n\0é\uD83D";

    private final Random random = new Random(SEED);

    @Test
    void parsesOrRejectsEveryMutation() throws IOException {
        List<List<String>> corpus =
                ParserTest.readCorpus().lines().map(ParserFuzzTest::splitTokens).toList();
        int acceptedCount = 0;
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            String text = mutate(corpus);
            try {
                acceptedCount += checkScript(text) ? 1 : 0;
            } catch (RuntimeException e) {
                throw new AssertionError("seed=%d, iteration=%d, text=%s".formatted(SEED, iteration, text), e);
            }
        }
        assertThat(acceptedCount).isBetween(ITERATION_COUNT / 100, ITERATION_COUNT / 2);
    }

    private static boolean checkScript(String text) {
        List<ParsedStatement> statements;
        try {
            statements = Parser.parseScript(text);
        } catch (SqlException e) {
            assertThat(e.position()).as(text).isBetween(0, text.length() + 1);
            return false;
        }
        for (ParsedStatement parsed : statements) {
            assertThat(Parser.parseStatement(parsed.text()).statement())
                    .as(text)
                    .hasSameClassAs(parsed.statement());
        }
        return true;
    }

    private static List<String> splitTokens(String text) {
        return Lexer.tokenize(text).stream()
                .map(token -> text.substring(token.start(), token.end()))
                .toList();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private String mutate(List<List<String>> corpus) {
        List<String> tokens = new ArrayList<>(chooseElement(corpus));
        for (int count = 1 + random.nextInt(3); count > 0 && !tokens.isEmpty(); count--) {
            int index = random.nextInt(tokens.size());
            List<String> donor = chooseElement(corpus);
            switch (random.nextInt(6)) {
                case 0 -> tokens.remove(index);
                case 1 -> tokens.set(index, chooseElement(donor));
                case 2 -> tokens.add(index, chooseElement(donor));
                case 3 -> tokens.subList(index, tokens.size()).clear();
                case 4 -> tokens.addAll(index, donor.subList(random.nextInt(donor.size()), donor.size()));
                default ->
                    tokens.set(
                            index,
                            new StringBuilder(tokens.get(index))
                                    .insert(
                                            random.nextInt(tokens.get(index).length() + 1),
                                            SPECIAL_CHARACTERS.charAt(random.nextInt(SPECIAL_CHARACTERS.length())))
                                    .toString());
            }
        }
        return String.join(" ", tokens);
    }
}
