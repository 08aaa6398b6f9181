package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Timeouts;
import org.australis.testkit.CostScales;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.testkit.WorkKind;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a observes node b. Work takes virtual time on both. */
class FailureDetectorTest {
    private static final long FAILURE_TIMEOUT_NANOS = Timeouts.DEFAULT.failureTimeoutNanos();

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;

    private final Endpoint observer = startNode("a");
    private final Endpoint peer = startNode("b");
    private final RecordingHandler events = new RecordingHandler();
    private final Session session = observer.messenger().connect("b", Service.FEED, TrafficClass.LIVE, events);
    private long maxSilenceNanos;
    private long maxFrameAgeNanos;

    @BeforeEach
    void startSampling() {
        RecordingHandler.listen(peer);
        world.runFor(SECOND);
        observer.scheduler().scheduleRepeatedly(10 * MILLISECOND, () -> {
            maxSilenceNanos = Math.max(maxSilenceNanos, session.getSilenceNanos());
            maxFrameAgeNanos = Math.max(maxFrameAgeNanos, session.getFrameAgeNanos());
        });
    }

    @Test
    void peerWithLongQueuesOfTasksAndTimersIsReachable() {
        for (int index = 0; index < 400; index++) {
            peer.scheduler().execute(() -> chargeMillis("b", 5));
            peer.scheduler().schedule(3 * SECOND, () -> chargeMillis("b", 5));
        }
        world.runFor(8 * SECOND);
        assertPeerWasAlwaysReachable();
        assertThat(events.closeCount).isZero();
    }

    @Test
    void observerWithALongQueueOfFramesDoesNotSuspectThePeer() {
        observer.messenger().listen(Service.SOURCE, _ -> (_, _) -> chargeMillis("a", 5));
        Endpoint sender = network.startNode("c");
        Session flood = sender.messenger().connect("a", Service.SOURCE, TrafficClass.LIVE, new RecordingHandler());
        world.runUntil(flood::isOpen, SECOND);
        for (int index = 0; index < 400; index++) {
            world.schedule(index * MILLISECOND / 10, () -> RecordingHandler.sendBytes(flood, new byte[1]));
        }
        world.runFor(5 * SECOND);
        assertPeerWasAlwaysReachable();
        assertThat(world.getNetwork().getConnectCount()).isEqualTo(2);
    }

    @Test
    void pauseOfTheWholeMachineIsNoSilence() {
        world.getProcess("a").pause();
        world.getProcess("b").pause();
        world.runFor(2 * SECOND);
        world.getProcess("a").resume();
        world.getProcess("b").resume();
        world.runFor(SECOND);
        assertPeerWasAlwaysReachable();
    }

    @Test
    void everySessionAndTheMessengerReportAFailureAtTheSameTime() {
        Session control = observer.messenger().connect("b", Service.FEED, TrafficClass.CONTROL, new RecordingHandler());
        world.runFor(SECOND);
        world.getProcess("b").pause();
        world.runFor(FAILURE_TIMEOUT_NANOS - 110 * MILLISECOND);
        assertThat(observer.messenger().isResponsive("b")).isTrue();
        world.runFor(150 * MILLISECOND);
        assertThat(observer.messenger().isResponsive("b")).isFalse();
        assertThat(control.getSilenceNanos()).isEqualTo(session.getSilenceNanos());
        assertThat(List.of(session, control)).noneMatch(Session::isPeerReachable);
    }

    @Test
    void saturatedObserverDetectsAFailure() {
        saturateObserver();
        world.getNetwork().isolate("b");
        world.runUntil(() -> maxSilenceNanos >= FAILURE_TIMEOUT_NANOS, FAILURE_TIMEOUT_NANOS + 50 * MILLISECOND);
        assertThat(session.isPeerReachable()).isFalse();
    }

    private void assertPeerWasAlwaysReachable() {
        assertThat(maxSilenceNanos).isLessThan(FAILURE_TIMEOUT_NANOS);
        assertThat(maxFrameAgeNanos).isLessThan(FAILURE_TIMEOUT_NANOS);
    }

    private void saturateObserver() {
        chargeMillis("a", 5);
        observer.scheduler().executeComputation(SECOND, this::saturateObserver);
    }

    private void chargeMillis(String nodeName, int millis) {
        world.getProcess(nodeName).chargeStep(millis);
    }

    private Endpoint startNode(String name) {
        SimulatedHost host = world.createHost(1);
        host.setScales(new CostScales((double) MILLISECOND / WorkKind.ROW.getUnitNanos(), 1, 1));
        SimulatedProcess process = world.addProcess(name, "region-" + name);
        process.assignHost(host);
        return network.createEndpoint(name, process.start(), TestNetwork.TOKEN);
    }
}
