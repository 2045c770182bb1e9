/** The replicated state of locks. */
@NullMarked
package dev.ordo.statemachine.lock;

import org.jspecify.annotations.NullMarked;
