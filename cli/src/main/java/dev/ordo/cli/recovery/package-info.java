/** The commands that verify, back up, restore and import rows, and that change the set of sites. */
@NullMarked
package dev.ordo.cli.recovery;

import org.jspecify.annotations.NullMarked;
