/**
 * Uniform total order broadcast and group membership over opaque payloads, as a state machine without I/O.
 *
 * <p>{@link dev.ordo.broadcast.Broadcast} takes the events. Its effects go to a {@link dev.ordo.broadcast.link.Network}, a
 * {@link dev.ordo.broadcast.log.LogStore} and a {@link dev.ordo.broadcast.log.DeliveryListener}. The protocol is described in
 * docs/internals/broadcast.md, and its invariant in docs/internals/invariant.md.
 */
@NullMarked
package dev.ordo.broadcast;

import org.jspecify.annotations.NullMarked;
