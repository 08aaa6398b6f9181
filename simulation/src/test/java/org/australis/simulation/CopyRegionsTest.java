package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** The catalog's voters are in r1 to r3. */
class CopyRegionsTest {
    private final ScriptedCluster script =
            new ScriptedCluster(1, new Topology(6, 2, 1), Capacities.DEFAULT, ", copy_regions = 'r5, r6'");

    @Test
    void acknowledgedRowsSurviveTheLossOfTwoRegions() {
        script.createStream(READINGS, 4);
        assertThat(listMemberRegions()).containsExactly("r4", "r4", "r5", "r6");
        script.commitSegment(4, 0, 10, new ScriptedCluster.Reading(5, 1.5));

        Stream.of("r4", "r5")
                .flatMap(region -> script.cluster.getConfig().listNodeNames(region).stream())
                .forEach(node -> script.world.getProcess(node).eraseDisk());
        script.commitSegment(4, 10, 20, new ScriptedCluster.Reading(15, 2.5));
        RecordReader reader =
                script.createQuery("q", "start = 'earliest', regions = 'r1,r2'", "SELECT amount FROM readings");
        script.waitUntilStable(reader, 20);

        assertThat(reader.formatStableValues()).containsExactly("[1.5]", "[2.5]");
        assertThat(Set.copyOf(listMemberRegions())).hasSize(3).contains("r6");
    }

    @Test
    void setsFollowAChangeOfTheOption() {
        script.createStream(READINGS, 4);
        script.commitSegment(4, 0, 10, new ScriptedCluster.Reading(5, 1.5));

        script.cluster.executeSql("ALTER TABLE readings SET (copy_regions = 'r2,r4,r6')");
        script.world.runFor(30 * SECOND);
        assertThat(listMemberRegions()).containsExactlyInAnyOrder("r4", "r4", "r2", "r6");

        script.cluster.executeSql("ALTER TABLE readings RESET (copy_regions)");
        script.world.runFor(30 * SECOND);
        assertThat(listMemberRegions()).hasSize(3);
        script.commitSegment(4, 10, 20);
    }

    @Test
    void nothingIsAcknowledgedInFewerRegions() {
        script.createStream(READINGS, 1);
        script.world.getNetwork().isolate("r1", "r2");

        CompletableFuture<?> acknowledgement = script.sendSegment(1, 0, 10);
        script.world.runFor(30 * SECOND);

        assertThat(acknowledgement).isNotDone();
    }

    @Test
    void unknownRegionIsRefused() {
        assertThatThrownBy(() -> script.cluster.executeSql("ALTER TABLE readings SET (copy_regions = 'r2,mars')"))
                .hasMessageContaining("option copy_regions names the unknown region 'mars'");
    }

    private List<String> listMemberRegions() {
        return script.cluster.listMembers(READINGS, "r4").stream()
                .map(script.cluster.getConfig()::findRegion)
                .toList();
    }
}
