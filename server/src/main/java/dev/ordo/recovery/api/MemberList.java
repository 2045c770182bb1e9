package dev.ordo.recovery.api;

import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The result of {@code ordo_list_members()}. Each address has the form of a {@code site.N} line. */
public record MemberList(UUID clusterId, Map<Integer, String> addressesBySiteId, List<Integer> replicaIds) {}
