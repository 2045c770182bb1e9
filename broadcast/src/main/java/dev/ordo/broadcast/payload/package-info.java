/** The payloads that wait for their seqnos, and the requests for missing ones. */
@NullMarked
package dev.ordo.broadcast.payload;

import org.jspecify.annotations.NullMarked;
