/** Executes DDL statements: validates them, changes the catalog, and builds or checks the affected rows. */
@NullMarked
package dev.ordo.sql.ddl;

import org.jspecify.annotations.NullMarked;
