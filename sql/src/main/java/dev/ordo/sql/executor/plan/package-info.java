/** Runs the plan of a whole statement, at once or row by row, and describes it to EXPLAIN and to replay. */
@NullMarked
package dev.ordo.sql.executor.plan;

import org.jspecify.annotations.NullMarked;
