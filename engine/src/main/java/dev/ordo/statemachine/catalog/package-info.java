/** Certifies the catalog by object, and hands out the ids of new objects. */
@NullMarked
package dev.ordo.statemachine.catalog;

import org.jspecify.annotations.NullMarked;
