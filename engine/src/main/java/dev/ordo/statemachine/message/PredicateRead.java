package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;

/**
 * A read of the rows that satisfy the condition of a statement's filtered scan. It is unchanged if no row that was written
 * after validatedSeqno satisfies that condition now. The rows that satisfied it before are watched ranges of their step.
 *
 * @param invocation has an inline definition
 */
public record PredicateRead(Invocation invocation, long validatedSeqno) {

    public void encode(ByteWriter out) {
        invocation.encode(out);
        out.writeVarLong(validatedSeqno);
    }

    static PredicateRead decode(ByteReader in) {
        return new PredicateRead(Invocation.decode(in), in.readVarLong());
    }
}
