package dev.ordo.transaction.commit;

import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.DetachedContexts;
import dev.ordo.transaction.snapshot.ReadGate;

/**
 * The client that a commit answers.
 *
 * @param gate that of the transaction, which bounds the time until the answer
 * @param hasSavepoints whether the transaction has created one
 */
public record CommitClient(ClientContext context, ReadGate gate, DetachedContexts contexts, boolean hasSavepoints) {}
