package dev.ordo.statemachine.version;

/** Checks the version byte with which a stored or ordered record starts. */
public final class FormatVersions {
    private FormatVersions() {}

    public static void checkVersion(String formatName, int version, int supportedVersion) {
        if (version != supportedVersion) {
            throw new IllegalStateException("unknown %s format: version=%d, supportedVersion=%d; upgrade this site"
                    .formatted(formatName, version, supportedVersion));
        }
    }
}
