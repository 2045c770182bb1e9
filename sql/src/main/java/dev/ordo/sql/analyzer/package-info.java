/**
 * Turns syntax trees into bound trees: it resolves names, chooses overloads, infers the types of literals and parameters, inserts
 * casts, and rejects what SQL does not allow. It knows nothing of plans. {@link dev.ordo.sql.analyzer.Analyzer} is the entry point.
 */
@NullMarked
package dev.ordo.sql.analyzer;

import org.jspecify.annotations.NullMarked;
