/** Transforms bound trees between the analysis and the planning. */
@NullMarked
package dev.ordo.sql.rewrite;

import org.jspecify.annotations.NullMarked;
