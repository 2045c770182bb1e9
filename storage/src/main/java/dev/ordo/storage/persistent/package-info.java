/** The persistent store: the overlay above the LSM tree, and the thread that writes one to the other. */
@NullMarked
package dev.ordo.storage.persistent;

import org.jspecify.annotations.NullMarked;
