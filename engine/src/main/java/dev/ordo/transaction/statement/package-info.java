/** One attempt of a statement: the SQL engine's context, its budget, its notices and its result. */
@NullMarked
package dev.ordo.transaction.statement;

import org.jspecify.annotations.NullMarked;
