/** Request ids at the origin: their check, their keys in a commit, and their resolution. */
@NullMarked
package dev.ordo.transaction.request;

import org.jspecify.annotations.NullMarked;
