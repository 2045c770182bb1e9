/** Reads and writes a partitioned table through its partitions. A plan's size does not depend on their number. */
@NullMarked
package dev.ordo.sql.executor.partition;

import org.jspecify.annotations.NullMarked;
