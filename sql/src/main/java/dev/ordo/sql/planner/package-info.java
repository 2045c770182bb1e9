/**
 * Compiles bound trees into plans. Expressions become scalars on slots, with folded constants, and queries become a {@link
 * dev.ordo.sql.planner.optimizer.LogicalPlan}. The compilers also check the privileges on the objects that a tree uses, so that a
 * stored tree needs no analysis. {@link dev.ordo.sql.planner.StatementPlanner} is the entry point.
 */
@NullMarked
package dev.ordo.sql.planner;

import org.jspecify.annotations.NullMarked;
