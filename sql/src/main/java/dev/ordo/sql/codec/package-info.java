/** Byte encodings of SQL values: order-preserving keys, compact rows and single values. */
@NullMarked
package dev.ordo.sql.codec;

import org.jspecify.annotations.NullMarked;
