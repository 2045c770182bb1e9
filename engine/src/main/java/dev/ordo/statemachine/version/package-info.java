/** The version gates, and what converts stored data when the cluster version rises. */
@NullMarked
package dev.ordo.statemachine.version;

import org.jspecify.annotations.NullMarked;
