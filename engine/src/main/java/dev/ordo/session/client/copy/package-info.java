/** The text, CSV and binary formats of COPY. */
@NullMarked
package dev.ordo.session.client.copy;

import org.jspecify.annotations.NullMarked;
