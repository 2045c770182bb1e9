/** Native libraries, native memory and thread priorities. */
@NullMarked
package dev.ordo.storage.platform;

import org.jspecify.annotations.NullMarked;
