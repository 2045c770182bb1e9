/** The commands, SQL functions and leases of replication slots. */
@NullMarked
package dev.ordo.changestream.slot;

import org.jspecify.annotations.NullMarked;
