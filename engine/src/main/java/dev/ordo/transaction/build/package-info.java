/** The builds of one transaction: their definitions, and its own reads of their outputs. */
@NullMarked
package dev.ordo.transaction.build;

import org.jspecify.annotations.NullMarked;
