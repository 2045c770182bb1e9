package dev.ordo.sql.bound;

import java.util.List;

/** A BEGIN ATOMIC body, or with isReturn a RETURN body, whose only statement selects the expression. */
public record StandardBody(List<BoundStatement> statements, boolean isReturn) {}
