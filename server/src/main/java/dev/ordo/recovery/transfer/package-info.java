/** State transfer: the donor, the joiner and their channel. */
@NullMarked
package dev.ordo.recovery.transfer;

import org.jspecify.annotations.NullMarked;
