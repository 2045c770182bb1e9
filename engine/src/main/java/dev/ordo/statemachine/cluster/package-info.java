/** The replicated records about the cluster, its sites, its replicas and their clients. */
@NullMarked
package dev.ordo.statemachine.cluster;

import org.jspecify.annotations.NullMarked;
