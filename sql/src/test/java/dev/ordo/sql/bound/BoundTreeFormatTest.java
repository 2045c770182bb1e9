package dev.ordo.sql.bound;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundTreeFormatTest {
    /** Stored trees have this layout. A new node is appended; any other change needs a new format version and a reader of this one. */
    @Test
    void nodesKeepTheLayoutOfFormatVersionOne() throws IOException {
        List<String> layouts = BoundTreeCodec.NODE_CLASSES.stream()
                .map(node -> node.getSimpleName()
                        + Arrays.stream(node.getRecordComponents())
                                .map(component ->
                                        component.getGenericType().getTypeName().replaceAll("\\w+[.$]", "") + " "
                                                + component.getName()
                                                + (component.getType().isEnum() && component.getType() != SqlState.class
                                                        ? Arrays.toString(component
                                                                .getType()
                                                                .getEnumConstants())
                                                        : ""))
                                .collect(Collectors.joining(", ", "(", ")")))
                .toList();
        assertThat(layouts)
                .isEqualTo(Files.readAllLines(Path.of("src/test/resources/dev/ordo/sql/bound/format-1.txt")));
    }

    @Test
    void everyNodeOfTheAnalyzerCanBeStored() {
        assertThat(Stream.of(
                                BoundExpression.class,
                                BoundFromItem.class,
                                BoundQuery.class,
                                BoundStatement.class,
                                BoundWindow.class)
                        .flatMap(owner -> Arrays.stream(owner.getDeclaredClasses()))
                        .filter(node -> node.isRecord()
                                && node != BoundFromItem.ExpandedView.class
                                && !BoundTreeCodec.NODE_CLASSES.contains(node)))
                .isEmpty();
    }
}
