/** Sequences at the origin: draws, {@code currval}, {@code setval} and their rollback. */
@NullMarked
package dev.ordo.transaction.sequence;

import org.jspecify.annotations.NullMarked;
