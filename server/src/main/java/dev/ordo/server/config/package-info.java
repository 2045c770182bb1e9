/** A site's configuration file, its JVM options, and the creation of a cluster's files. */
package dev.ordo.server.config;
