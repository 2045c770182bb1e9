/** The ordered multi-version map in memory on which generations and memtables are built. */
@NullMarked
package dev.ordo.storage.versionmap;

import org.jspecify.annotations.NullMarked;
