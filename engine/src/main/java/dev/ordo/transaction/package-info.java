/**
 * Transactions on local snapshots, from the first read to the answer of the commit. {@link
 * dev.ordo.engine.Engine} is the entry point. Nothing here starts a thread, reads a clock or performs I/O except
 * through the interfaces that the engine is given.
 */
@NullMarked
package dev.ordo.transaction;

import org.jspecify.annotations.NullMarked;
