package dev.ordo.transaction.readset;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.RoleBindings;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.RoleSection;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.SortedMap;
import java.util.TreeMap;

/** Derives the {@link RoleSection} of a replayable transaction. Each of its statements has checked its role on its snapshot. */
public final class RoleUse {
    private RoleUse() {}

    /** Adds the section to commit, unless its only role is the first user, which can be neither dropped nor renamed. */
    public static void addSection(RecordingTransaction transaction, String userName, CommitBuilder commit) {
        if (transaction.database.getClusterVersion() < ClusterVersion.SECOND_CORRECTIONS
                || !transaction.isReplayable()) {
            return;
        }
        Catalog catalog = transaction.loadCommittedCatalog();
        SortedMap<String, Integer> oidsByName = new TreeMap<>();
        oidsByName.put(userName, findOid(catalog, userName));
        for (RecordedStep step : transaction.getSteps()) {
            CapturedStatement statement = step.statement();
            if (statement != null) {
                oidsByName.computeIfAbsent(statement.roleName(), name -> findOid(catalog, name));
            }
        }
        if (oidsByName.size() > 1 || !userName.equals(StateMachine.FIRST_USER_NAME)) {
            commit.setSection(RoleSection.TAG, RoleSection.encode(new RoleBindings(userName, oidsByName)));
        }
    }

    /** Returns an OID that no role has if the transaction itself has introduced roleName. */
    private static int findOid(Catalog catalog, String roleName) {
        Role role = catalog.findRole(roleName);
        return role == null ? Role.PUBLIC_OID : role.oid();
    }
}
