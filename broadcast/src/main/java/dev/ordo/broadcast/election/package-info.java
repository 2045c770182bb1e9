/** Failure detection, and the election of a sequencer. */
@NullMarked
package dev.ordo.broadcast.election;

import org.jspecify.annotations.NullMarked;
