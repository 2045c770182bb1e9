/** What sites send to each other, and its encoding. */
@NullMarked
package dev.ordo.broadcast.message;

import org.jspecify.annotations.NullMarked;
