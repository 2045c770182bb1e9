/** Prints bound trees as SQL that means the same, in the layout of PostgreSQL 15. */
@NullMarked
package dev.ordo.sql.deparse;

import org.jspecify.annotations.NullMarked;
