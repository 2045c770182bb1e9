/** Compresses single values with a model that was trained on similar ones. See journal/value-compression.md. */
@NullMarked
package dev.ordo.storage.compression;

import org.jspecify.annotations.NullMarked;
