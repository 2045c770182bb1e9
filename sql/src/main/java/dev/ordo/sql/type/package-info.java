/** SQL types and their values: comparison, text and binary formats, casts. {@link TypeKind} lists the representations. */
@NullMarked
package dev.ordo.sql.type;

import org.jspecify.annotations.NullMarked;
