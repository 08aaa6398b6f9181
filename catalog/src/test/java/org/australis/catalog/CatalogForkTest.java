package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.Objects;
import org.australis.core.wire.WireWriter;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only voter is restored from a backup, which no recovery rule can repair. */
class CatalogForkTest {
    private static final String VOTER = "r01-n01";
    private static final String NODE = "r01-n02";

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void copyThatHasALostVersionAppliesNoOtherAndSaysSo(int laterCommitCount) {
        CatalogCluster cluster = new CatalogCluster(new RingCluster(1, 1, 2, 1)).start();
        cluster.writeValue(VOTER, "x", 1);
        SimulatedDisk backup = cluster.world.getProcess(VOTER).getDisk().copy();
        cluster.writeValue(VOTER, "lost", 1);
        cluster.writeValue(VOTER, "lost", 2);
        cluster.waitUntilAllNodesHave("lost", 2);
        SimulatedDisk currentDisk = cluster.world.getProcess(VOTER).getDisk().copy();

        cluster.forgetVersions();
        cluster.world.getProcess(VOTER).powerOff();
        cluster.world.getProcess(VOTER).restoreDisk(backup);
        cluster.world.getProcess(VOTER).restart();
        for (int value = 1; value <= laterCommitCount; value++) {
            cluster.writeValue(VOTER, "y", value);
        }
        cluster.world.runFor(5 * SECOND);
        assertThat(cluster.readValue(NODE, "y")).isZero();
        assertThatThrownBy(() -> cluster.world.await(cluster.catalogs.get(NODE).synchronize(SECOND), 2 * SECOND))
                .hasMessageContaining("diverged");
        assertThatThrownBy(() -> cluster.writeValue(NODE, "z", 1)).hasMessageContaining("diverged");

        cluster.forgetVersions();
        cluster.world.getProcess(VOTER).restoreDisk(currentDisk);
        cluster.world.getProcess(VOTER).restart();
        cluster.world.runFor(5 * SECOND);
        cluster.writeValue(NODE, "lost", 3);
    }

    @Test
    void nodeKeepsServingIfTheVotersFoundAnEmptyCatalog() {
        CatalogCluster cluster = new CatalogCluster(new RingCluster(1, 1, 2, 1)).start();
        cluster.writeValue(VOTER, "x", 1);
        cluster.waitUntilAllNodesHave("x", 1);
        cluster.forgetVersions();

        cluster.world.getProcess(VOTER).eraseDisk();
        cluster.world.getProcess(VOTER).restart();
        cluster.writeValue(VOTER, "y", 1);
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.catalogs.get(NODE).getDivergence()).contains("has diverged");
        assertThat(cluster.catalogs.get(NODE).describeRestoreHold()).isEmpty();
    }

    @Test
    void forkedCopyThatIsOlderThanTheHashChainIsReplacedWhole() {
        CatalogState base = commitValue(CatalogState.EMPTY, "x", 1);
        CatalogState copy = commitValue(base, "lost", 1);
        CatalogState current = commitValue(base, "y", 1);
        for (int value = 0; value < HashChain.MAX_LENGTH; value++) {
            assertThat(copy.conflictsWith(current.createDelta(copy.getVersion())))
                    .isTrue();
            current = commitValue(current, "z", value);
        }
        assertThat(copy.applyDelta(current.createDelta(copy.getVersion())).list(CatalogCluster.COUNTERS))
                .isEqualTo(current.list(CatalogCluster.COUNTERS));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, HashChain.MAX_LENGTH + 1})
    void forkThatIsOlderThanTheHashChainIsDetected(int lostCommitCount) {
        CatalogCluster cluster = new CatalogCluster(new RingCluster(1, 1, 2, 1)).start();
        cluster.writeValue(VOTER, "x", 1);
        SimulatedDisk backup = cluster.world.getProcess(VOTER).getDisk().copy();
        for (int value = 1; value <= lostCommitCount; value++) {
            cluster.writeValue(VOTER, "lost", value);
        }
        cluster.world.runFor(5 * SECOND);
        cluster.world.getProcess(NODE).powerOff();
        cluster.forgetVersions();
        cluster.world.getProcess(VOTER).powerOff();
        cluster.world.getProcess(VOTER).restoreDisk(backup);
        cluster.world.getProcess(VOTER).restart();
        for (int value = 0; value <= lostCommitCount + HashChain.MAX_LENGTH; value++) {
            cluster.writeValue(VOTER, "y", value);
        }

        cluster.world.getProcess(VOTER).restart();
        cluster.forgetVersions();
        cluster.world.getProcess(NODE).restart();
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.catalogs.get(NODE).getDivergence().isEmpty()).isEqualTo(lostCommitCount == 0);
        assertThat(cluster.readValue(NODE, "y")).isEqualTo(lostCommitCount == 0 ? HashChain.MAX_LENGTH : 0);
    }

    private static CatalogState commitValue(CatalogState state, String name, long value) {
        Transaction transaction = Transaction.create();
        transaction.put(CatalogCluster.COUNTERS, name, new CatalogCluster.Counter(value));
        WireWriter writer = new WireWriter();
        transaction.write(writer);
        return Objects.requireNonNull(state.commit(writer.toByteArray(), false));
    }
}
