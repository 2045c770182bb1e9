/** Errors that are reported to SQL clients, with PostgreSQL's SQLSTATE codes and fields. */
@NullMarked
package dev.ordo.sql.error;

import org.jspecify.annotations.NullMarked;
