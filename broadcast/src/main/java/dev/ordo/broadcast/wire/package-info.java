/** The primitive encodings of the wire format and of the log. */
@NullMarked
package dev.ordo.broadcast.wire;

import org.jspecify.annotations.NullMarked;
