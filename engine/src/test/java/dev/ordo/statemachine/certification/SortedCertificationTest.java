package dev.ordo.statemachine.certification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SortedCertificationTest {
    @Test
    void scansNoStorageBetweenTwoTables() {
        List<String> calledMethods = new ArrayList<>();
        StoreWriter unchangedState = Reflection.newProxy(StoreWriter.class, (_, method, _) -> {
            calledMethods.add(method.getName());
            return false;
        });
        List<Read> reads = Stream.of(1, 3)
                .map(storageId -> Read.ofKey(Read.Kind.ABSENT, TableLayout.encodePrefix(storageId)))
                .toList();

        assertThat(new Certifier(unchangedState).findChangedSortedRead(reads, 1))
                .isNull();
        assertThat(calledMethods).containsOnly("mayHaveChanged");
    }
}
