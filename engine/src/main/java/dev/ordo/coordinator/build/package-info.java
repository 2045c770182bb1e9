/** Runs the builds of this site in the background, and lets an origin wait for those of all sites. */
@NullMarked
package dev.ordo.coordinator.build;

import org.jspecify.annotations.NullMarked;
