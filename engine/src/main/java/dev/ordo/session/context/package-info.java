/** A session's identity, roles, settings and interruptions, as its statements see them. */
@NullMarked
package dev.ordo.session.context;

import org.jspecify.annotations.NullMarked;
