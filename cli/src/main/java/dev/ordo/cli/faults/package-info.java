/** The command that injects faults into a local cluster. See docs/internals/testing.md. */
package dev.ordo.cli.faults;
