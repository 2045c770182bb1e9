/** A TCP and UDP proxy between the sites of a local cluster that adds delay, jitter, loss, bandwidth caps and partitions. */
package dev.ordo.cli.emulator;
