/** The SQL functions and views that the site implements. */
@NullMarked
package dev.ordo.engine.system;

import org.jspecify.annotations.NullMarked;
