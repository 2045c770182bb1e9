/** Catching up from a peer's log, and serving such requests. */
@NullMarked
package dev.ordo.broadcast.repair;

import org.jspecify.annotations.NullMarked;
