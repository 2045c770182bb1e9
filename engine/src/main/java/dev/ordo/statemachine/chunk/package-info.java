/** Stores the parts of large transactions until their commits. */
@NullMarked
package dev.ordo.statemachine.chunk;

import org.jspecify.annotations.NullMarked;
