/** The versions of recent entries, in memory until they are written to RocksDB. */
@NullMarked
package dev.ordo.storage.overlay;

import org.jspecify.annotations.NullMarked;
