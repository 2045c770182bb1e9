package dev.ordo.engine.system;

/** The objects that implement the site's functions and views. They exist only at a running site, unlike the signatures. */
public record SystemHandlers(
        SiteRelations relations,
        ActivityRelations activity,
        RelationSizes sizes,
        ClusterAdministration cluster,
        ReplicaAdministration replicas,
        SlotAdministration slots) {}
