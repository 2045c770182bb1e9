/** The continuous archive of the order, and point-in-time recovery from it. See docs/guides/archive.md. */
package dev.ordo.archive;
