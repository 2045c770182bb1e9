package dev.ordo.coordinator.consistency;

import com.google.common.base.Splitter;
import java.util.List;

/** The format of a client's identity: its {@code ordo.client_id}, or fields that a zero character separates. */
public final class ClientIdentities {
    private static final char SEPARATOR = '\0';

    private ClientIdentities() {}

    public static String createDefault(String userName, String applicationName) {
        return userName + SEPARATOR + applicationName;
    }

    /** Returns the form that defaultIdentity has below cluster version 5. */
    public static String appendAddress(String defaultIdentity, String address) {
        return defaultIdentity + SEPARATOR + address;
    }

    static String removeAddress(String identity) {
        int lastIndex = identity.lastIndexOf(SEPARATOR);
        return lastIndex == identity.indexOf(SEPARATOR) ? identity : identity.substring(0, lastIndex);
    }

    /** Returns the client id alone, or the user and {@code application_name}, and possibly an address. */
    public static List<String> splitFields(String identity) {
        return Splitter.on(SEPARATOR).splitToList(identity);
    }
}
