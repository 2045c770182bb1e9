package dev.ordo.server.status;

/** Identifies this build. */
public final class Release {
    /** Equals the version in pom.xml. */
    public static final String VERSION = "0.5.0";

    private Release() {}
}
