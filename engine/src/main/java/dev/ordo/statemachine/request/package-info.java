/** The replicated outcomes of request ids. */
@NullMarked
package dev.ordo.statemachine.request;

import org.jspecify.annotations.NullMarked;
