/** Connections between sites: mutual TLS over TCP, for protocol messages and for bulk transfers. */
package dev.ordo.transport;
