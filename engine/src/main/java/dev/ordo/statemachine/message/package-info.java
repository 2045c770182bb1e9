/** The inputs and outcomes of the state machine, and their encoding. */
@NullMarked
package dev.ordo.statemachine.message;

import org.jspecify.annotations.NullMarked;
