/** Reads the definitions that releases up to 0.3.0 have stored as text, and migrates them to bound trees. */
@NullMarked
package dev.ordo.sql.legacy;

import org.jspecify.annotations.NullMarked;
