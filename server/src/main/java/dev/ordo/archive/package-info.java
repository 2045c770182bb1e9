/** The continuous archive of the order, and point-in-time recovery from it. See docs/archive.md. */
package dev.ordo.archive;
