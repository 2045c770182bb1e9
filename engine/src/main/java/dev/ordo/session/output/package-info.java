/** A session's interface to its connection: responses, their formats, and suspensions. */
@NullMarked
package dev.ordo.session.output;

import org.jspecify.annotations.NullMarked;
