/**
 * An ordered key-value store with one writer and cheap snapshots.
 *
 * <p>Keys are byte arrays in unsigned lexicographic order. Every range is {@code [from, to)}, and a null {@code to} is
 * unbounded. Arrays are shared, never copied: nobody modifies one that was passed in or returned. I/O errors are
 * thrown as {@link dev.ordo.storage.StorageException} and must halt the site.
 */
@NullMarked
package dev.ordo.storage;

import org.jspecify.annotations.NullMarked;
