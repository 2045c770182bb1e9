/** The scalars beyond constants, parameters and slots: calls, special forms and subqueries. */
@NullMarked
package dev.ordo.sql.executor.expression;

import org.jspecify.annotations.NullMarked;
