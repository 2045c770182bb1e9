/** State transfer, verification, backup and restore, bulk import and membership administration. */
@NullMarked
package dev.ordo.recovery;

import org.jspecify.annotations.NullMarked;
