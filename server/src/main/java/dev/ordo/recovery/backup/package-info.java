/** Backups: their format, their verification, and the record of the latest one. */
@NullMarked
package dev.ordo.recovery.backup;

import org.jspecify.annotations.NullMarked;
