/** The site's copy of the database, and the conditions under which a transaction may read it. */
@NullMarked
package dev.ordo.transaction.snapshot;

import org.jspecify.annotations.NullMarked;
