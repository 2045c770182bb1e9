/** One site: the threads, files and sockets around the broadcast core and the engine. */
package dev.ordo.server;
