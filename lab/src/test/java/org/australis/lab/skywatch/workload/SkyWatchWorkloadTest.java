package org.australis.lab.skywatch.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

class SkyWatchWorkloadTest {
    private static SkyWatchQuery getQuery(int regionCount, String name) {
        return SkyWatchWorkload.listQueries(regionCount, Pattern.compile(name)).getFirst();
    }

    @Test
    void readsTheOptionsAndRegionsOfEachQuery() {
        assertThat(getQuery(12, "site_cluster_16").regionIndexes()).containsExactly(4);
        assertThat(getQuery(12, "site_cluster_16").maxDelayNanos()).isEqualTo(Timestamps.SECOND);
        assertThat(getQuery(12, "pair_coincidence_23").regionIndexes()).containsExactly(0, 1, 2, 11);
        assertThat(getQuery(12, "pair_coincidence_24").regionIndexes()).hasSize(12);
        assertThat(getQuery(12, "transient_alert_05").scattered()).isTrue();
        assertThat(getQuery(12, "transient_alert_06").scattered()).isFalse();
        assertThat(getQuery(12, "transient_alert_06").sql().split("CREATE VIEW transient_alert_06", -1))
                .hasSize(8);
    }

    @Test
    void skipsQueriesThatReadNoExistingSite() {
        assertThat(SkyWatchWorkload.listQueries(3, Pattern.compile("site_cluster")))
                .hasSize(6);
        assertThat(getQuery(2, "pair_coincidence_23").regionIndexes()).containsExactly(0, 1);
    }

    @Test
    void subscribesInTwoOppositeRegionsAndInTheRegionOfASiteCluster() {
        assertThat(SkyWatchWorkload.listSubscriberRegions(getQuery(12, "beam_health_00"), 12))
                .containsExactly(0, 6);
        assertThat(SkyWatchWorkload.listSubscriberRegions(getQuery(12, "site_cluster_04"), 12))
                .containsExactly(0, 6, 4);
    }
}
