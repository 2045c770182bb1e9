/** Reads RocksDB's table files without RocksDB: blocks, indexes, filters and the stored form of a row. */
@NullMarked
package dev.ordo.storage.table;

import org.jspecify.annotations.NullMarked;
