package dev.ordo.checker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamConsumerTest {
    @ParameterizedTest
    @CsvSource({"U, 1, a b c d", "U, 1, a b", "U, 1, a c d", "I, 1, a b c", "U, 2, a", "I, 2, a b"})
    void rejectsGapsRepetitionsAndWrongOperations(char type, String id, String elements) {
        Map<Long, long[]> lists = new HashMap<>();
        StreamConsumer.applyChange(createChange('I', "1", "a"), lists);
        StreamConsumer.applyChange(createChange('U', "1", "a b"), lists);
        assertThatThrownBy(() -> StreamConsumer.applyChange(createChange(type, id, elements), lists))
                .hasMessageContaining("does not follow");
    }

    private static PgOutputReader.Change createChange(char type, String id, String elements) {
        return new PgOutputReader.Change(type, "history_lists", Map.of(), Map.of("id", id, "elements", elements));
    }
}
