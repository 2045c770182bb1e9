package dev.ordo.release;

/** The data needs the SQL engine of the previous release, and this build lacks it. Nothing has been changed. */
public final class MissingReleaseException extends RuntimeException {
    MissingReleaseException(String version) {
        super(
                ("this data is from a cluster that has not finalized its upgrade from release %1$s, and this build lacks the SQL engine of that release. "
                                + "Build Ordo in a git clone with its full history, or with ORDO_PREVIOUS_RELEASE_LIB set to the lib directory of Ordo %1$s")
                        .formatted(version));
    }
}
