/** The commands that record histories and inject faults into a local cluster. See docs/testing.md. */
package dev.ordo.cli.faults;
