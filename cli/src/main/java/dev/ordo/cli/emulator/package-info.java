/** A TCP proxy between the sites of a local cluster that adds delay, jitter, bandwidth caps and partitions. */
package dev.ordo.cli.emulator;
