/** The grammar and the messages of PostgreSQL's logical replication protocol. */
@NullMarked
package dev.ordo.session.replication;

import org.jspecify.annotations.NullMarked;
