/** Sort keys, and the sorting of rows that may not fit in memory. */
@NullMarked
package dev.ordo.sql.executor.sort;

import org.jspecify.annotations.NullMarked;
