/** PostgreSQL's logical replication protocol: its commands, and the stored stream as pgoutput messages. */
@NullMarked
package dev.ordo.changestream.pgoutput;

import org.jspecify.annotations.NullMarked;
