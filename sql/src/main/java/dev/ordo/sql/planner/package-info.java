/**
 * Turns syntax trees into plans. The binders resolve names and types and build a tree of {@link
 * dev.ordo.sql.planner.optimizer.LogicalPlan}; {@link dev.ordo.sql.planner.optimizer.PhysicalPlanner} chooses indexes and join orders for it from
 * the catalog alone, without statistics, so that every site makes the same plan.
 */
@NullMarked
package dev.ordo.sql.planner;

import org.jspecify.annotations.NullMarked;
