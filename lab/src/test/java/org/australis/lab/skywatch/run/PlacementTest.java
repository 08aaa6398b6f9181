package org.australis.lab.skywatch.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanProfile;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.admin.ClusterStatus.StageStatus;
import org.australis.protocol.feed.FeedState;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void replicasThatDidNotAnswerKeepTheirRegions() {
        ClusterConfig config = new LocalClusterOptions(3, 1, WanProfile.OFF)
                .createConfig(IntStream.range(7000, 7100).iterator());
        List<StageStatus> stages = List.of(
                new StageStatus(0, List.of(List.of("r01-n01", "r03-n01"))),
                new StageStatus(0, List.of(List.of("r02-n01"), List.of("r03-n01"))));
        QueryStatus query = new QueryStatus(
                "alerts",
                FeedState.STALLED,
                false,
                0,
                0,
                false,
                "",
                0,
                List.of(),
                List.of(),
                stages,
                List.of(),
                List.of(),
                0,
                "");

        Placement placement = Placement.fromStatus(config, List.of(query));

        assertThat(placement.listReplicaRegions("alerts"))
                .containsExactlyInAnyOrder(List.of(0, 2), List.of(1), List.of(2));
        assertThat(placement.countStages("alerts")).isEqualTo(2);
    }
}
