/** The row locks that SQL asks its caller for. */
@NullMarked
package dev.ordo.sql.lock;

import org.jspecify.annotations.NullMarked;
