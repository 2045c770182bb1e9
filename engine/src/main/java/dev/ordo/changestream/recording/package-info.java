/** The origin's part of the change stream: it records a transaction with DDL in execution order, and finds the DDL at which consumers stop. */
@NullMarked
package dev.ordo.changestream.recording;

import org.jspecify.annotations.NullMarked;
