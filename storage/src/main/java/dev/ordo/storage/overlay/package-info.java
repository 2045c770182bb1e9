/** The versions of recent entries, in memory until they are copied to a memtable. */
@NullMarked
package dev.ordo.storage.overlay;

import org.jspecify.annotations.NullMarked;
