/** What a starting site decides from the evidence on its disk, and the quarantine of its store. */
@NullMarked
package dev.ordo.recovery.startup;

import org.jspecify.annotations.NullMarked;
