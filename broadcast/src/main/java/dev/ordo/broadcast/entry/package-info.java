/** The entries of the order, and the state that they determine. */
@NullMarked
package dev.ordo.broadcast.entry;

import org.jspecify.annotations.NullMarked;
