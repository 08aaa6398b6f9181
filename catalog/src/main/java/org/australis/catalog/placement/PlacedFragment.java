package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.MissingInput;

/** A hosted fragment and its replicas, according to the catalog. */
public record PlacedFragment(QueryEntry query, int stage, int partition) {
    public static List<PlacedFragment> listFragments(CatalogSnapshot snapshot) {
        List<PlacedFragment> fragments = new ArrayList<>();
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            for (int stage = query.findFirstHostedStage(snapshot);
                    stage < query.stages().size();
                    stage++) {
                for (int partition = 0;
                        partition < query.plan().stages().get(stage).partitionCount();
                        partition++) {
                    fragments.add(new PlacedFragment(query, stage, partition));
                }
            }
        }
        return fragments;
    }

    public List<String> listReplicas() {
        return query.listReplicas(stage, partition);
    }

    public boolean matchesStatus(ClusterStatus.FragmentStatus status) {
        return status.queryId() == query.id() && status.stage() == stage && status.partition() == partition;
    }

    public String formatName() {
        return "fragment "
                + MissingInput.ofFragment(MissingInput.Cause.ABSENT, query.name(), stage, partition, query.start())
                        .fragment();
    }
}
