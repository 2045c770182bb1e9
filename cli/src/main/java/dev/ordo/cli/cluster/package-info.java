/** A cluster on one machine: a process for each site, and one for the link emulator. */
package dev.ordo.cli.cluster;
