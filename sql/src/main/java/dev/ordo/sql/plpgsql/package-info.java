/** User-defined functions and procedures, in SQL and in PL/pgSQL, and DO blocks. */
@NullMarked
package dev.ordo.sql.plpgsql;

import org.jspecify.annotations.NullMarked;
