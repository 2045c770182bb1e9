/** A session's prepared statements, portals and cursors. */
@NullMarked
package dev.ordo.session.portal;

import org.jspecify.annotations.NullMarked;
