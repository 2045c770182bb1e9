/** The lifecycle that all state of a transaction follows: savepoints, rollbacks, the commit and its result. */
@NullMarked
package dev.ordo.transaction.participant;

import org.jspecify.annotations.NullMarked;
