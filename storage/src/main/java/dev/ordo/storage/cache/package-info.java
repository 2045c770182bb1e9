/** The caches of single rows, of key ranges and of empty ranges. */
@NullMarked
package dev.ordo.storage.cache;

import org.jspecify.annotations.NullMarked;
