/** The record of one execution of a transaction: its snapshot, reads, writes, statements and results. */
@NullMarked
package dev.ordo.transaction.record;

import org.jspecify.annotations.NullMarked;
