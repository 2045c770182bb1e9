/** The PostgreSQL frontend/backend protocol, version 3.0, on Netty. */
package dev.ordo.pgwire;
