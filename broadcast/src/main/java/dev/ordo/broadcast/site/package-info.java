/** One site's identity, settings, clock and status. */
@NullMarked
package dev.ordo.broadcast.site;

import org.jspecify.annotations.NullMarked;
