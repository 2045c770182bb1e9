/** Compresses single values with a model that was trained on similar ones. See journal/decisions/value-compression.md. */
@NullMarked
package dev.ordo.storage.compression;

import org.jspecify.annotations.NullMarked;
