/** A session's transaction block, its savepoints, and the results that it holds until the commit. */
@NullMarked
package dev.ordo.session.block;

import org.jspecify.annotations.NullMarked;
