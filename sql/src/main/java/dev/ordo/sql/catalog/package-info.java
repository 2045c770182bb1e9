/**
 * The catalog: immutable descriptions of schemas, tables and other objects, and their storage in
 * the replicated keyspace.
 */
@NullMarked
package dev.ordo.sql.catalog;

import org.jspecify.annotations.NullMarked;
