/**
 * Submission of messages to the order, and the futures of their outcomes.
 */
@NullMarked
package dev.ordo.coordinator.commit;

import org.jspecify.annotations.NullMarked;
