/**
 * The subset of SQL that replay may run, and the cost of each member. A cost is a deterministic upper estimate of the
 * time that the work takes, in nanoseconds, and is charged before the work starts.
 */
@NullMarked
package dev.ordo.sql.replay;

import org.jspecify.annotations.NullMarked;
