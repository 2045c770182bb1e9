package dev.ordo.engine.system;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.build.LocalBuild;
import dev.ordo.statemachine.message.BuildPhase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The view {@code ordo_builds}: the builds of all open transactions, with their progress at this site. */
final class BuildRelation {
    static final String NAME = "ordo_builds";

    static final SiteObjects.Relation SIGNATURE = new SiteObjects.Relation(
            NAME,
            List.of(
                    new ResultColumn("origin_site_id", Types.INT4),
                    new ResultColumn("table_name", Types.TEXT),
                    new ResultColumn("work", Types.TEXT),
                    new ResultColumn("activity", Types.TEXT),
                    new ResultColumn("percent_done", Types.INT4)));

    private BuildRelation() {}

    static List<@Nullable Object[]> readRows(BuildTable builds) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (LocalBuild build : builds.getBuildsById().values()) {
            rows.add(new @Nullable Object[] {
                (long) build.originSiteId,
                build.header.tableName(),
                build.header.description(),
                build.getPhase() == BuildPhase.UPLOADING
                        ? "receiving"
                        : build.getWorkers().getActivity(),
                (long) (100 * build.getWorkers().getProgress())
            });
        }
        return rows;
    }
}
