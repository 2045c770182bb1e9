/** Built-in operators, functions and aggregates, and overload resolution by PostgreSQL's rules. */
@NullMarked
package dev.ordo.sql.function;

import org.jspecify.annotations.NullMarked;
