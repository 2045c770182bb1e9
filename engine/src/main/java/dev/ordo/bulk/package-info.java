/** The threads and temporary files with which a site sorts data of any size. No result depends on their timing. */
@NullMarked
package dev.ordo.bulk;

import org.jspecify.annotations.NullMarked;
