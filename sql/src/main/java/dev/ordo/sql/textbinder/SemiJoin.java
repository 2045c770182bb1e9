package dev.ordo.sql.textbinder;

import dev.ordo.sql.executor.Scalar;
import java.util.function.Supplier;

/**
 * The other way to run an EXISTS or IN condition. The condition itself probes its subquery for each row; this form
 * lists the keys that the subquery has, so that an index can find just those rows.
 *
 * @param membership creates the equivalent test {@code keys IN (list)}
 * @param list the plan of the list
 */
public record SemiJoin(Supplier<Scalar> membership, Supplier<PhysicalPlan> list) {}
