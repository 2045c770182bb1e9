package dev.ordo.transaction;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;

/** The functions and relations that a site of release 0.3.0 adds to SQL. It is in this package to reach {@link SiteFunctions}. */
public final class ReleaseSiteObjects {
    private ReleaseSiteObjects() {}

    public static SiteObjects createSiteObjects() {
        // The server module, which is not bundled, adds these.
        return new SiteFunctions(List.of(
                        declareFunction("ordo_verify"),
                        declareFunction("ordo_backup", Types.TEXT),
                        declareFunction("ordo_backup_stale", Types.TEXT),
                        declareFunction("ordo_add_site", Types.INT4, Types.TEXT),
                        declareFunction("ordo_replace_site", Types.INT4, Types.TEXT),
                        declareFunction("ordo_remove_site", Types.INT4),
                        declareFunction("ordo_recover_majority", Types.BOOL),
                        declareFunction("ordo_list_unreachable_sites")))
                .getSiteObjects();
    }

    private static SiteFunction declareFunction(String name, SqlType... argumentTypes) {
        return new SiteFunction(new SiteObjects.Function(name, List.of(argumentTypes), Types.TEXT, true), (_, _) -> {
            throw new AssertionError("the host implements the site function " + name);
        });
    }
}
