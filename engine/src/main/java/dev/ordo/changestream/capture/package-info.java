/** The state machine's part of the change stream, which appends each commit's changes. It is a function of the order. */
@NullMarked
package dev.ordo.changestream.capture;

import org.jspecify.annotations.NullMarked;
