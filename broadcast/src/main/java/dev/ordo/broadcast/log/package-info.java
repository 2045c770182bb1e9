/** This site's log and vote, their disk writes, and the delivery of entries. */
@NullMarked
package dev.ordo.broadcast.log;

import org.jspecify.annotations.NullMarked;
