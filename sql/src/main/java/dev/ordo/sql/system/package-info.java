/** pg_catalog and information_schema: relations and functions that are computed from the catalog. */
@NullMarked
package dev.ordo.sql.system;

import org.jspecify.annotations.NullMarked;
