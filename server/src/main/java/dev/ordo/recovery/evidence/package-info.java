/** The files by which a later start recognizes a disk that has lost writes. */
@NullMarked
package dev.ordo.recovery.evidence;

import org.jspecify.annotations.NullMarked;
