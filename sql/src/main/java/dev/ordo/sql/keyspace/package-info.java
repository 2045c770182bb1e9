/** The ordered key-value transaction on which all SQL runs. The caller implements it. */
@NullMarked
package dev.ordo.sql.keyspace;

import org.jspecify.annotations.NullMarked;
