package org.australis.dataflow.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.config.ClusterConfig;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.head.HeadFixture;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.step.WorkMeter;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** N2925: an owner starts a job with many tasks. Each simulated background task runs at another instant. */
class ReplayWorkerTest implements SessionHandler {
    private static final int TASK_COUNT = 20;
    private static final long QUERY_ID = 1;
    private static final ClusterConfig CONFIG = new ClusterConfig(
            List.of(
                    new ClusterConfig.Node("owner", "r", "localhost", 0, ""),
                    new ClusterConfig.Node("worker", "r", "localhost", 0, "")),
            List.of("owner"),
            Map.of());

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Set<Long> lookupTimes = new HashSet<>();
    private final Map<Long, DeployedQuery> queries =
            new HashMap<>(Map.of(QUERY_ID, HeadFixture.createCountingQuery())) {
                @Override
                public @Nullable DeployedQuery get(Object queryId) {
                    lookupTimes.add(world.getTime());
                    return super.get(queryId);
                }
            };

    private boolean isClosed;

    @Test
    void eachTaskStartsInATaskOfItsOwn() {
        startJob();
        world.runFor(SECOND / 2);

        assertThat(lookupTimes).hasSizeGreaterThanOrEqualTo(TASK_COUNT);
    }

    @Test
    void jobEndsIfItsQueryIsDroppedWhileItStarts() {
        startJob();
        assertThat(world.tryRunUntil(() -> !lookupTimes.isEmpty(), SECOND)).isTrue();
        queries.clear();

        assertThat(world.tryRunUntil(() -> isClosed, SECOND / 10)).isTrue();
    }

    @Override
    public void onOpen(Session session) {
        ReplayTask task = new ReplayTask(QUERY_ID, List.of(new ReplayTask.Scan(0, 0, 0)), null, 0, SECOND);
        session.send(
                new JobMessage.Start(Collections.nCopies(TASK_COUNT, task), 0, true, JobMessage.Start.NOT_SHARED)
                        ::write);
    }

    @Override
    public void onMessage(Session session, WireReader message) {}

    @Override
    public void onClose(Session session) {
        isClosed = true;
        session.close();
    }

    private void startJob() {
        Endpoint worker = startNode("worker");
        new ReplayWorker(worker, new CommittedInput(worker, _ -> List.of()), new WorkMeter(), queries).start();
        startNode("owner").messenger().connect("worker", Service.REPLAY, TrafficClass.BULK, this);
    }

    private Endpoint startNode(String name) {
        return Endpoints.create(name, "r", CONFIG, world.addProcess(name, "r").start(), "token", true, world::fail);
    }
}
