/** The normal case: submission, seqno assignment, acks and stability. */
@NullMarked
package dev.ordo.broadcast.order;

import org.jspecify.annotations.NullMarked;
