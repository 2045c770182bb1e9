/** The rail workload over JDBC: data set, open-loop load generator, results and checks. See docs/guides/benchmark.md. */
package dev.ordo.bench;
