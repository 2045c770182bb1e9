/** Finds what the names in the text of a definition denote, for the DDL that rewrites such text. It plans no statement that runs. */
@NullMarked
package dev.ordo.sql.textbinder;

import org.jspecify.annotations.NullMarked;
