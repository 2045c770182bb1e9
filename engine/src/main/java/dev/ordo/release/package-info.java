/** Loads the previous release's SQL engine, and converts what crosses its boundary. */
@NullMarked
package dev.ordo.release;

import org.jspecify.annotations.NullMarked;
