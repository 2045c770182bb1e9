/** The PostgreSQL frontend/backend protocol, version 3.0, on Netty. {@link dev.ordo.pgwire.PgServer} is the entry point. */
@NullMarked
package dev.ordo.pgwire;

import org.jspecify.annotations.NullMarked;
