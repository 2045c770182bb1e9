/**
 * Partial replay. A statement's first execution records how its writes and its result depend on the columns of the rows that it
 * reads. If those rows change, replay evaluates only that dataflow, as long as each decision of the statement stays the same.
 */
@NullMarked
package dev.ordo.sql.trace;

import org.jspecify.annotations.NullMarked;
