/** Replaces reads by cheaper or narrower ones that certify the same results, and checks that none is lost. */
@NullMarked
package dev.ordo.transaction.readset;

import org.jspecify.annotations.NullMarked;
