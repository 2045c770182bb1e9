/** The command that injects faults into a local cluster. See docs/testing.md. */
package dev.ordo.cli.faults;
