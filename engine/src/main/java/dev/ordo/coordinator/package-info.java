/**
 * The interfaces and counters that the coordinating services of a site share. Nothing here starts a thread, reads a
 * clock or performs I/O.
 */
@NullMarked
package dev.ordo.coordinator;

import org.jspecify.annotations.NullMarked;
