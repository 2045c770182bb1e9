/** The layout of the state machine's own keys, and its hash functions. */
@NullMarked
package dev.ordo.statemachine.keyspace;

import org.jspecify.annotations.NullMarked;
