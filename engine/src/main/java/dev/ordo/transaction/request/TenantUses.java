package dev.ordo.transaction.request;

import dev.ordo.transaction.participant.Participants;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The roles and custom settings with which a transaction has used objects. Its result may hold data of each such tenant. */
public final class TenantUses implements TransactionParticipant {
    private final Map<String, Integer> firstStepIndexesByRole = new HashMap<>();

    /** The first value of each custom setting. */
    private final Map<String, String> firstSettings = new HashMap<>();

    private Map<String, String> lastSettings = Map.of();
    private boolean hasConflictingSettings;

    private TenantUses() {}

    public static TenantUses getOrCreate(Participants participants) {
        TenantUses known = participants.find(TenantUses.class);
        return known != null ? known : participants.add(new TenantUses());
    }

    public void recordRole(String roleName, int stepIndex) {
        firstStepIndexesByRole.putIfAbsent(roleName, stepIndex);
    }

    @SuppressWarnings("ReferenceEquality")
    public void recordSettings(Map<String, String> customSettings) {
        if (customSettings == lastSettings) {
            return;
        }
        lastSettings = customSettings;
        customSettings.forEach((name, value) ->
                hasConflictingSettings |= !value.equals(firstSettings.computeIfAbsent(name, _ -> value)));
    }

    /** An exception handler does not call it. The variables that it leaves may hold data of its roles. */
    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        firstStepIndexesByRole.values().removeIf(stepIndex -> stepIndex >= savepoint.stepCount());
    }

    boolean hasRoleBesides(Collection<String> roleNames) {
        return !roleNames.containsAll(firstStepIndexesByRole.keySet());
    }

    boolean hasSettingBesides(Map<String, String> customSettings) {
        return hasConflictingSettings || !customSettings.entrySet().containsAll(firstSettings.entrySet());
    }
}
