/** The boundary between this release and the previous release's SQL engine, which has its own class loader. Both load these
 * classes, so they use only the JDK.
 *
 * <p>A <i>portable value</i> is a SQL value in which {@link dev.ordo.release.api.PortableValue} stands for the classes that each
 * release has for itself. */
@NullMarked
package dev.ordo.release.api;

import org.jspecify.annotations.NullMarked;
