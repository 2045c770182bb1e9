/**
 * Hints about rows that transactions in flight will write. They affect latency and abort rates, never outcomes in the
 * order.
 */
@NullMarked
package dev.ordo.coordinator.contention;

import org.jspecify.annotations.NullMarked;
