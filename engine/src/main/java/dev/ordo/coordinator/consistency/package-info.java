/**
 * What a site may answer: leases, client attachments, the progress of its peers and digest comparison.
 */
@NullMarked
package dev.ordo.coordinator.consistency;

import org.jspecify.annotations.NullMarked;
