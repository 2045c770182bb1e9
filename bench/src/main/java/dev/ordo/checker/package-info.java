/**
 * Records what JDBC clients send and receive, and checks the record against Ordo's promises. See docs/internals/testing.md.
 *
 * <p>Each row of the workload is a list to which transactions append unique elements. The final lists therefore give
 * the order of all versions, and each read names the version that it saw.
 */
package dev.ordo.checker;
