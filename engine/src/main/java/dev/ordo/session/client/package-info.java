/** One client's session: transaction blocks, prepared statements, portals, settings and COPY. */
package dev.ordo.session.client;
