package dev.ordo.statemachine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.StoreWriter;
import org.junit.jupiter.api.Test;

class StatementDictionaryTest {
    @Test
    void offersAnIdOnlyAfterItsPublication() {
        StoreWriter writer = new MemoryStore().getWriter();
        StatementDictionary dictionary = new StatementDictionary(writer);
        StatementDefinition definition = new StatementDefinition(new byte[] {1});
        writer.beginEntry(1);
        dictionary.define(definition, writer);
        dictionary.define(definition, writer);
        assertThat(dictionary.findId(definition)).isZero();

        writer.publish();
        dictionary.publish();
        assertThat(dictionary.findId(definition)).isEqualTo(1);
        assertThat(new StatementDictionary(writer).findId(definition)).isEqualTo(1);
    }
}
