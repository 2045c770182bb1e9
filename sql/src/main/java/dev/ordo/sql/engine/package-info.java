/** The entry point of SQL processing: prepares statements, caches their plans, and connects the other packages. */
@NullMarked
package dev.ordo.sql.engine;

import org.jspecify.annotations.NullMarked;
