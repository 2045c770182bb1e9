package dev.ordo.sql;

import dev.ordo.sql.type.SqlType;
import java.util.List;

/** The signatures of the views and functions that a site implements in its {@link ExecutionContext}. */
public record SiteObjects(List<Relation> relations, List<Function> functions) {
    public static final SiteObjects NONE = new SiteObjects(List.of(), List.of());

    /** The name of a site function without a signature. It throws unless the caller may give a role a setting's value. */
    public static final String CHECK_ROLE_SETTING = "check_role_setting";

    /** The only site function that is called with null arguments. */
    public static final String SET_CONFIG = "set_config";

    /** The name of a site function without a signature: {@link #SET_CONFIG} without its value, which resets the setting. */
    public static final String RESET_CONFIG = "reset_config";

    /** A read-only view in pg_catalog. */
    public record Relation(String name, List<ResultColumn> columns) {}

    /** A volatile function in pg_catalog that returns null if any argument is null. */
    public record Function(String name, List<SqlType> argumentTypes, SqlType resultType, boolean requiresSuperuser) {}
}
