/** Writes, flushes and compacts one RocksDB directory. */
@NullMarked
package dev.ordo.storage.rocksdb;

import org.jspecify.annotations.NullMarked;
