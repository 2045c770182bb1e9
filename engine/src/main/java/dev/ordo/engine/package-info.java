/** The wiring of one site's engine, and its interface to the total order. */
@NullMarked
package dev.ordo.engine;

import org.jspecify.annotations.NullMarked;
