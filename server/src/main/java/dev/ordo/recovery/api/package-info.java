/** The interfaces between recovery, the running site and SQL. */
@NullMarked
package dev.ordo.recovery.api;

import org.jspecify.annotations.NullMarked;
