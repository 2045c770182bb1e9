package dev.ordo.sql.system;

import dev.ordo.sql.catalog.SystemRelation;
import java.util.List;
import java.util.stream.Stream;

/** The relations of pg_catalog and information_schema, with the columns of PostgreSQL 15. */
public final class SystemRelations {
    public static final List<SystemRelation> ALL = Stream.of(
                    RelationCatalogs.createAll(),
                    ConstraintCatalogs.createAll(),
                    TriggerCatalogs.createAll(),
                    PolicyCatalogs.createAll(),
                    PartitionCatalogs.createAll(),
                    DependencyCatalogs.createAll(),
                    TypeCatalogs.createAll(),
                    ClusterCatalogs.createAll(),
                    PublicationCatalogs.createAll(),
                    EmptyCatalogs.createAll(),
                    StatisticsCatalogs.createAll(),
                    InformationSchemaRoutines.createAll(),
                    InformationSchemaObjects.createAll(),
                    InformationSchemaConstraints.createAll())
            .flatMap(List::stream)
            .toList();

    private SystemRelations() {}
}
