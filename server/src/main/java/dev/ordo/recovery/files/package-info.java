/** The files of a site's data directory that several parts of recovery use. */
@NullMarked
package dev.ordo.recovery.files;

import org.jspecify.annotations.NullMarked;
