package dev.ordo.statemachine.version;

import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.function.Consumer;

/**
 * Converts stored data once, in the entry that raises the cluster version to clusterVersion or beyond.
 *
 * @param conversion runs on the apply thread of every site. Its writes must depend on the state alone, and it must not throw
 *     for any state that an earlier release can have written
 */
public record Migration(int clusterVersion, Consumer<KeyValueTransaction> conversion) {}
