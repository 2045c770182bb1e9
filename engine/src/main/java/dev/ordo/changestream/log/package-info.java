/** The stored change stream: its records, table definitions and slots, all of which are replicated rows. */
@NullMarked
package dev.ordo.changestream.log;

import org.jspecify.annotations.NullMarked;
