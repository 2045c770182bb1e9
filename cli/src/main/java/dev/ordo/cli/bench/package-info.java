/** The commands that run the rail workload: {@code ordo bench} and {@code ordo demo}. */
package dev.ordo.cli.bench;
