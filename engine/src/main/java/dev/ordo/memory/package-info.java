/** The site's heap as a tree: {@link dev.ordo.memory.SiteMemory} has two pools, and each pool has the accounts of its users. */
@NullMarked
package dev.ordo.memory;

import org.jspecify.annotations.NullMarked;
