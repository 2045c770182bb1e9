/** What a site tells operators: its status, its metrics, and the read-only HTTP port that serves them. */
package dev.ordo.server.status;
