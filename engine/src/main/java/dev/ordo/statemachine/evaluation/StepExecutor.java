package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.EscrowCapture;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.version.ClusterVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes the statements of one transaction again in full. */
final class StepExecutor {
    private final SqlEngine sqlEngine;
    private final StatementDictionary dictionary;
    private final BufferedTransaction transaction;
    private final ReplayContext context;

    /** Null, or the result that has ended the replay because the client has received another. */
    @Nullable
    BufferedResult differingResult;

    StepExecutor(
            SqlEngine sqlEngine,
            StatementDictionary dictionary,
            BufferedTransaction transaction,
            ReplayContext context) {
        this.sqlEngine = sqlEngine;
        this.dictionary = dictionary;
        this.transaction = transaction;
        this.context = context;
    }

    /** Gives the context the inputs of invocation, and returns its definition. */
    StatementDefinition.Fields beginStatement(Invocation invocation) {
        StatementDefinition definition = dictionary.findDefinition(invocation);
        if (definition == null) {
            throw new ReplayAbortException("the statement's text is no longer in the dictionary");
        }
        context.beginStatement(definition.getFields(), invocation.capturedValues());
        return definition.getFields();
    }

    BufferedResult executeStep(Invocation invocation) {
        StatementDefinition.Fields fields = beginStatement(invocation);
        EscrowCapture escrow = invocation.escrow();
        EscrowCapture.Reader escrowReader = escrow == null ? null : escrow.new Reader();
        context.escrowWrites = escrowReader;
        PreparedSql statement = sqlEngine.prepare(fields.text(), fields.declaredTypes(), transaction, context);
        fields.checkTypesOf(statement);
        @Nullable Object[] parameters = invocation.decodeParameters(statement);

        fields.checkColumnNamesOf(statement);
        invocation.checkParameterLabels(statement, parameters);

        BufferedResult result;
        try (StatementResult source = statement.execute(parameters, transaction, context)) {
            List<@Nullable Object[]> rows = statement.returnsRows() ? new ArrayList<>() : List.of();
            for (@Nullable Object[] row = source.nextRow(); row != null; row = source.nextRow()) {
                rows.add(row);
            }
            result = new BufferedResult(
                    statement.getColumns(), rows, source.getRowCount(), source.getCommandTag(), context.getEffects());
        }
        transaction.closeCursors(0);
        context.checkConstraintModes();

        byte[] expectedDigest = invocation.resultDigest();
        if (expectedDigest != null
                && !Arrays.equals(
                        expectedDigest,
                        Invocation.computeResultDigest(statement, result, escrow, ClusterVersion.SUPPORTED))) {
            differingResult = result;
            throw new ReplayAbortException("a result that the client has received would now be different");
        }
        // The origin sends no statement whose notices the client has received.
        if (expectedDigest != null && !result.replayEffects().notices().isEmpty()) {
            throw new ReplayAbortException("a statement whose result the client has received would now raise a notice");
        }
        if (escrowReader != null) {
            escrowReader.checkAllTaken();
        }
        return result;
    }
}
