package dev.ordo.checker;

import java.util.List;
import java.util.Map;

/** All that the checks need: what the clients saw, which faults were in force, and each list after the run. */
record History(List<Attempt> attempts, List<FaultWindow> faults, Map<Long, long[]> finalLists) {}
