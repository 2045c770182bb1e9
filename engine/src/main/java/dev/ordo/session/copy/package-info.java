/** The text, CSV and binary formats of COPY. */
@NullMarked
package dev.ordo.session.copy;

import org.jspecify.annotations.NullMarked;
