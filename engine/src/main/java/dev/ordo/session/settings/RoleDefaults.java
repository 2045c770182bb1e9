package dev.ordo.session.settings;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The role's defaults of a session that has logged in at a site without a lease. That site may lack an acknowledged change of
 * them, so the session follows the catalog until the site is current.
 */
public final class RoleDefaults {
    private final SessionSettings settings;
    private Map<String, String> appliedDefaults;

    // In lower case.
    private final Set<String> startupNames;
    private final Set<String> assignedNames = new HashSet<>();

    /** Call it after settings has received defaults, and then the settings of the start-up packet, with startupNames. */
    public RoleDefaults(SessionSettings settings, Map<String, String> defaults, Set<String> startupNames) {
        this.settings = settings;
        this.appliedDefaults = defaults;
        this.startupNames =
                startupNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
    }

    /** Notes that the client has set or reset setting. */
    public void recordChange(Setting setting, boolean isReset) {
        String name = setting.getDisplayName().toLowerCase(Locale.ROOT);
        if (isReset) {
            assignedNames.remove(name);
        } else {
            assignedNames.add(name);
        }
    }

    /** Gives the session the values that it would have after a login with defaults. */
    public void applyDefaults(Map<String, String> defaults) {
        for (String name : Sets.union(appliedDefaults.keySet(), defaults.keySet())) {
            if (!startupNames.contains(name) && !Objects.equals(appliedDefaults.get(name), defaults.get(name))) {
                settings.replaceDefault(name, defaults.get(name), assignedNames.contains(name));
            }
        }
        appliedDefaults = defaults;
    }
}
