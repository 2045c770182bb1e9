/** The limits on running something again, and the signals with which a statement asks for that. */
@NullMarked
package dev.ordo.transaction.retry;

import org.jspecify.annotations.NullMarked;
