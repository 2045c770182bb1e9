/** The segmented, checksummed log of opaque records, and small files that are replaced atomically. */
package dev.ordo.log;
