/** The run-time parameters of a session, which SET, SHOW and the connection's {@code options} access. */
@NullMarked
package dev.ordo.session.settings;

import org.jspecify.annotations.NullMarked;
