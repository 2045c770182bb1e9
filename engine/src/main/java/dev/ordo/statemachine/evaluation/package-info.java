/** Runs the SQL that decides an ordered transaction: replay, predicates and index builds. */
@NullMarked
package dev.ordo.statemachine.evaluation;

import org.jspecify.annotations.NullMarked;
