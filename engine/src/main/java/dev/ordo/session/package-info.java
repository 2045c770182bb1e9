/**
 * The services that all client sessions of a site share: transactions on local snapshots, submission to the order,
 * leases, client attachments and admission control. {@link dev.ordo.session.Engine} is the entry point. Nothing here
 * starts a thread, reads a clock or performs I/O except through the interfaces that the engine is given.
 */
@NullMarked
package dev.ordo.session;

import org.jspecify.annotations.NullMarked;
