/**
 * Deterministic simulation of whole clusters in one thread. The production code runs on a simulated clock, network and
 * disk, and one seed always gives one trace. docs/internals/invariant.md lists the faults and the checks.
 */
package dev.ordo.simulation;
