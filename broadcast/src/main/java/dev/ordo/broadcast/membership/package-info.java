/** Heartbeats, views, configurations and the placement of the sequencer. */
@NullMarked
package dev.ordo.broadcast.membership;

import org.jspecify.annotations.NullMarked;
