/** The commands that record and check a history. */
package dev.ordo.cli.history;
