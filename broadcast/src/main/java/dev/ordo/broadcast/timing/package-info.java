/** All timeouts, and the estimates of delay that lengthen them. */
@NullMarked
package dev.ordo.broadcast.timing;

import org.jspecify.annotations.NullMarked;
