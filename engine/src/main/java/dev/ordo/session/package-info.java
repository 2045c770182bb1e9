/**
 * One client's session: transaction blocks, prepared statements, portals, settings and COPY. {@link
 * dev.ordo.session.ClientSession} is the entry point. Nothing here starts a thread or touches a socket.
 */
@NullMarked
package dev.ordo.session;

import org.jspecify.annotations.NullMarked;
