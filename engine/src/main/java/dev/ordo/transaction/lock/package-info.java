/** The locks of a session and of its transaction. */
@NullMarked
package dev.ordo.transaction.lock;

import org.jspecify.annotations.NullMarked;
