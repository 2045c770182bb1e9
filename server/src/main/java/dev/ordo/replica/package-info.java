/** Carries the order to replicas, and their payloads and progress reports back. See docs/guides/replicas.md. */
package dev.ordo.replica;
