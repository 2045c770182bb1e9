package dev.ordo.release;

import com.google.common.base.Suppliers;
import dev.ordo.release.api.ExceptionTranslation;
import dev.ordo.release.api.PortableError;
import dev.ordo.release.api.ReleaseEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Loads the SQL engine that {@code previous-release/build} has bundled with these classes. */
public final class PreviousRelease {
    public static final String VERSION = "0.3.0";

    private static final String BUNDLE_DIRECTORY = "previous-release/";
    private static final String STAMP_NAME = "adapter-stamp";
    private static final String FACTORY_CLASS_NAME = "dev.ordo.adapter.EngineAdapter$Factory";

    /** All engines of a process share one class loader. A cluster at the current version never creates it. */
    private static final Supplier<ReleaseEngine.Factory> FACTORY = Suppliers.memoize(PreviousRelease::loadFactory);

    private PreviousRelease() {}

    /**
     * Returns a new engine, which throws this release's SQL errors.
     *
     * @throws MissingReleaseException if the build has not bundled it
     */
    public static ReleaseEngine createEngine(boolean hasSiteObjects) {
        ReleaseEngine engine = FACTORY.get().createEngine(hasSiteObjects, Conversions::describeError);
        return ExceptionTranslation.wrapTarget(ReleaseEngine.class, engine, failure -> {
            PortableError error = engine.describeError(failure);
            return error == null ? failure : Conversions.importError(error);
        });
    }

    /** Returns the error for feature, which is not available until the upgrade is finalized. */
    public static SqlException createRefusal(String feature) {
        return new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported until the upgrade is finalized")
                .withHint("Upgrade all sites, and run SELECT ordo_finalize_upgrade().");
    }

    public static boolean isBundled() {
        return findStamp() != null;
    }

    private static @Nullable URL findStamp() {
        return PreviousRelease.class.getResource("/" + BUNDLE_DIRECTORY + STAMP_NAME);
    }

    private static ReleaseEngine.Factory loadFactory() {
        URL stamp = findStamp();
        if (stamp == null) {
            throw new MissingReleaseException(VERSION);
        }
        String stampText = stamp.toString();
        try {
            URL directory = URI.create(stampText.substring(0, stampText.length() - STAMP_NAME.length()))
                    .toURL();
            return new BundleClassLoader(directory)
                    .loadClass(FACTORY_CLASS_NAME)
                    .asSubclass(ReleaseEngine.Factory.class)
                    .getConstructor()
                    .newInstance();
        } catch (MalformedURLException | ReflectiveOperationException e) {
            throw new IllegalStateException("cannot load the SQL engine of release " + VERSION + " beside " + stamp, e);
        }
    }

    /** Shares only the JDK, the boundary and the logging with this release. The bundle has its own libraries and time zone rules. */
    private static final class BundleClassLoader extends URLClassLoader {
        BundleClassLoader(URL directory) {
            super("ordo-" + VERSION, new URL[] {directory}, ClassLoader.getPlatformClassLoader());
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            return name.startsWith(ReleaseEngine.class.getPackageName()) || name.startsWith("org.slf4j.")
                    ? PreviousRelease.class.getClassLoader().loadClass(name)
                    : super.findClass(name);
        }
    }
}
