/** The statements that the session runs itself, such as COPY, DECLARE and online schema changes. */
@NullMarked
package dev.ordo.session.command;

import org.jspecify.annotations.NullMarked;
