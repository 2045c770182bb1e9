/** Statistics and logs of a session's statements. */
@NullMarked
package dev.ordo.session.tracking;

import org.jspecify.annotations.NullMarked;
