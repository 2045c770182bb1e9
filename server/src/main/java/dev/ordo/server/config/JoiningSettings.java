package dev.ordo.server.config;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The settings of a site or replica that joins a cluster: those of an existing member, and the operator's.
 *
 * @param values the keys and values for the new {@code ordo.conf}
 * @param omittedValues the member's settings that apply only to that member
 */
public record JoiningSettings(Map<String, String> values, Map<String, String> omittedValues) {
    private static final Set<Setting<?>> MEMBER_SETTINGS =
            Set.of(Setting.PEER_PROXY, Setting.REPLICA_UPSTREAM, Setting.SKIP_SEQNO, Setting.SKIP_ABSENT_SITES);
    private static final Set<Setting<?>> LISTEN_ADDRESSES =
            Set.of(Setting.CLIENT_LISTEN_ADDRESS, Setting.PEER_LISTEN_ADDRESS, Setting.ADMIN_LISTEN_ADDRESS);

    /** Returns the settings for {@code address}, in which {@code overrides} replace those of {@code member}. */
    public static JoiningSettings deriveFrom(
            SiteConfiguration member, SiteAddress address, Map<String, String> overrides) {
        Map<String, String> values = new TreeMap<>(overrides);
        Map<String, String> omittedValues = new TreeMap<>();
        Map<String, String> memberValues = member.getExplicitSettings();
        for (Setting<?> setting : Setting.getAll()) {
            String value = memberValues.get(setting.key());
            if (value != null && !overrides.containsKey(setting.key())) {
                (isInheritable(setting, value, address) ? values : omittedValues).put(setting.key(), value);
            }
        }
        return new JoiningSettings(values, omittedValues);
    }

    private static boolean isInheritable(Setting<?> setting, String value, SiteAddress address) {
        if (LISTEN_ADDRESSES.contains(setting)) {
            // A client or peer port on loopback would make a site with another host unreachable.
            return value.equals(address.host())
                    || Set.of("auto", "0.0.0.0", "::").contains(value)
                    || (setting.equals(Setting.ADMIN_LISTEN_ADDRESS)
                            && Set.of("localhost", "127.0.0.1", "::1").contains(value));
        }
        if (setting.equals(Setting.TLS_DIRECTORY)) {
            // The new key is written there, so it must be inside the directory that the operator moves.
            Path path = Path.of(value).normalize();
            return !path.isAbsolute() && !path.startsWith("..");
        }
        return Setting.NON_REPLICA_SETTINGS.contains(setting)
                ? !address.isReplica()
                : !MEMBER_SETTINGS.contains(setting);
    }
}
