package dev.ordo.sql.ast;

/** An expression with the SQL text that parses to it, which is what the catalog stores. */
public record SourceExpression(Expression expression, String text) {}
