package dev.ordo.sql.ast;

/**
 * One statement of a script.
 *
 * @param text the statement's own text, without the semicolon; it parses to an equal tree
 * @param offset the char index of {@code text} in the script, to which source positions refer
 * @param parameterCount the highest {@code $n} in the statement, or 0
 */
public record ParsedStatement(Statement statement, String text, int offset, int parameterCount) {}
