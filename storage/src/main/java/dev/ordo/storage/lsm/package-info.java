/** Reads the state below the overlay, by merging the caches, memtables and table files. */
@NullMarked
package dev.ordo.storage.lsm;

import org.jspecify.annotations.NullMarked;
