/**
 * The syntax tree of PostgreSQL's SQL dialect: immutable records without name or type resolution.
 *
 * <p>Unquoted identifiers are folded to lower case. Two trees are equal when their structure is
 * equal; source positions do not take part in the comparison.
 */
@NullMarked
package dev.ordo.sql.ast;

import org.jspecify.annotations.NullMarked;
