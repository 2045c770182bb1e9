/** The peers, and the direct or relayed routes to them. */
@NullMarked
package dev.ordo.broadcast.link;

import org.jspecify.annotations.NullMarked;
