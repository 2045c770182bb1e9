/**
 * Admission control: how many updates a site may have in flight.
 */
@NullMarked
package dev.ordo.coordinator.admission;

import org.jspecify.annotations.NullMarked;
