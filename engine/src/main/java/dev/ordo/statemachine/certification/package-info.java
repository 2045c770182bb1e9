/** Read and write sets, and the check that the reads of a transaction are unchanged. */
@NullMarked
package dev.ordo.statemachine.certification;

import org.jspecify.annotations.NullMarked;
