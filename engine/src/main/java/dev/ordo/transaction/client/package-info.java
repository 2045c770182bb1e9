/** What a transaction knows of its client: the session's state and the transaction's options. */
@NullMarked
package dev.ordo.transaction.client;

import org.jspecify.annotations.NullMarked;
