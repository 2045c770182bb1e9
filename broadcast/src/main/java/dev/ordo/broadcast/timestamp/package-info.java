/** Timestamp order, in which all sites merge the origins' streams. */
@NullMarked
package dev.ordo.broadcast.timestamp;

import org.jspecify.annotations.NullMarked;
