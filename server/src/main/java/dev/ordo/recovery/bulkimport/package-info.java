/** Builds a backup from a schema and COPY data, without a cluster. */
@NullMarked
package dev.ordo.recovery.bulkimport;

import org.jspecify.annotations.NullMarked;
