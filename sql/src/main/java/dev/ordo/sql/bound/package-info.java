/**
 * Immutable trees of expressions and statements in which every name is resolved and every type is known. The analyzer
 * produces them, the planner compiles them, and the catalog stores them, so the names of their records, components and enum
 * constants are a disk format.
 *
 * <p>A tree refers to catalog objects by oid, to their columns by column id, and to built-in functions by {@link
 * dev.ordo.sql.bound.FunctionId}. It therefore keeps its meaning when objects are renamed and columns are added. It has no
 * folded constants and no expanded views or defaults.
 *
 * <p>Queries, ranges and common tables have ids with lexical scope: a reference denotes the innermost enclosing definition of
 * its id. The analyzer numbers them by their nesting, so equal subqueries of one query are equal trees, and sibling subqueries
 * reuse ids.
 */
@NullMarked
package dev.ordo.sql.bound;

import org.jspecify.annotations.NullMarked;
