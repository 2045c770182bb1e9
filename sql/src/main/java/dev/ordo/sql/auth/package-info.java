/** The stored form of a role's password. */
@NullMarked
package dev.ordo.sql.auth;

import org.jspecify.annotations.NullMarked;
