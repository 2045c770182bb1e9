/**
 * Chooses indexes, join orders and operators for a {@link dev.ordo.sql.planner.optimizer.LogicalPlan}. It uses the catalog alone,
 * without statistics, so that every site makes the same plan.
 */
@NullMarked
package dev.ordo.sql.planner.optimizer;

import org.jspecify.annotations.NullMarked;
