/** The commands that create, run and inspect the sites of a deployment. */
package dev.ordo.cli.site;
