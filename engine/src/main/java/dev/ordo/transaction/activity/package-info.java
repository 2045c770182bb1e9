/** What a site knows of its clients: their sessions, the memory that these hold, and their statements. */
@NullMarked
package dev.ordo.transaction.activity;

import org.jspecify.annotations.NullMarked;
