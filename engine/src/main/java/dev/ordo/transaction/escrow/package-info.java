/** Tracks the escrow values that a transaction has returned, so that replay can rebase its writes. */
@NullMarked
package dev.ordo.transaction.escrow;

import org.jspecify.annotations.NullMarked;
