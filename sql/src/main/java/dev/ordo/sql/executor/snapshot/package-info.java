/** Views of a transaction that hide the writes of the running statement, or keep reads out of the read set. */
@NullMarked
package dev.ordo.sql.executor.snapshot;

import org.jspecify.annotations.NullMarked;
