/** Prepares the large outputs of a transaction in the background, and ingests them at its commit. The result is a function of the state at that commit, so a site that has not prepared it computes it there. */
@NullMarked
package dev.ordo.statemachine.build;

import org.jspecify.annotations.NullMarked;
