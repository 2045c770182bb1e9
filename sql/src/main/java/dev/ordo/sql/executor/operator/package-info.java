/** The operators of plans: scans, joins, aggregates, windows, locks and modifications. */
@NullMarked
package dev.ordo.sql.executor.operator;

import org.jspecify.annotations.NullMarked;
