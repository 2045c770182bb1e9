/** When a started site may vote, and the detection of a reverted or forked log. */
@NullMarked
package dev.ordo.broadcast.rejoin;

import org.jspecify.annotations.NullMarked;
