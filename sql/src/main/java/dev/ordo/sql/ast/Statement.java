package dev.ordo.sql.ast;

import java.util.List;

/** One SQL statement. */
public sealed interface Statement
        permits DmlStatement, DdlStatement, SessionStatement, Statement.Explain, Statement.Do, Statement.Call {

    /** {@code EXPLAIN [ANALYZE] [VERBOSE] statement}, in text format. */
    record Explain(DmlStatement statement, boolean analyze, boolean verbose) implements Statement {}

    /** {@code DO body}, in PL/pgSQL. */
    record Do(String body) implements Statement {}

    /** {@code CALL name(arguments)}. */
    record Call(QualifiedName name, List<Expression> arguments) implements Statement {}
}
