package dev.ordo.session.settings;

import com.google.common.collect.Sets;
import dev.ordo.sql.type.DateOrder;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

    /** Call it after settings has received defaults, and then startupSettings, which are those of the start-up packet. */
    public RoleDefaults(SessionSettings settings, Map<String, String> defaults, Map<String, String> startupSettings) {
        this.settings = settings;
        this.appliedDefaults = defaults;
        this.startupNames = startupSettings.entrySet().stream()
                .filter(entry -> overridesDefault(Setting.find(entry.getKey()), entry.getValue()))
                .map(entry -> entry.getKey().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    /** A DateStyle without an order, as pgjdbc and the packaged PgBouncer send it, keeps the role's order. */
    private static boolean overridesDefault(@Nullable Setting setting, String value) {
        return setting != Setting.DATE_STYLE
                || !Setting.DATE_STYLE.parseValue(value).equals(DateOrder.UNSPECIFIED.name());
    }

    /** Notes that the client has set setting to value, or has reset it if value is null. */
    public void recordChange(Setting setting, @Nullable String value) {
        String name = setting.getDisplayName().toLowerCase(Locale.ROOT);
        if (value == null) {
            assignedNames.remove(name);
        } else if (overridesDefault(setting, value)) {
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
