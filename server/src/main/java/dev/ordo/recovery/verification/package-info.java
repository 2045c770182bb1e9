/** The comparison of the sites' rows, on demand and continuously, and the repair of a site that differs. */
@NullMarked
package dev.ordo.recovery.verification;

import org.jspecify.annotations.NullMarked;
