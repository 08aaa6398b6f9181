package org.australis.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.io.Transport;
import org.junit.jupiter.api.Test;

class SimulatedWorldTest {
    private final SimulatedWorld world = new SimulatedWorld(7);
    private final SimulatedProcess client = world.addProcess("client", "east");
    private final SimulatedProcess server = world.addProcess("server", "west");
    private final List<String> events = new ArrayList<>();

    @Test
    void tasksRunInOrderAndBackgroundTasksLast() {
        Scheduler scheduler = client.start().scheduler();
        scheduler.executeInBackground(2, () -> events.add("background 2"));
        scheduler.executeInBackground(1, () -> events.add("background 1"));
        scheduler.schedule(SECOND, () -> events.add("timer"));
        scheduler.schedule(SECOND, () -> events.add("cancelled")).cancel();
        scheduler.execute(() -> events.add("first"));
        scheduler.execute(() -> events.add("second"));
        world.runFor(SECOND);
        assertThat(events).containsExactly("first", "second", "background 1", "background 2", "timer");
    }

    @Test
    void escapingExceptionNamesSeedAndProcess() {
        client.start().scheduler().execute(() -> {
            throw new IllegalStateException("bug");
        });
        assertThatThrownBy(() -> world.runFor(SECOND)).hasMessageContainingAll("seed 7", "client", "bug");
    }

    @Test
    void splitAndPauseDelayFramesButKeepTheirOrder() {
        Transport.Connection connection = connect();
        world.getNetwork().splitOneWay(List.of("east"), List.of("west"));
        connection.send(new byte[1]);
        world.runFor(SECOND);
        server.pause();
        world.getNetwork().heal();
        connection.send(new byte[2]);
        world.runFor(5 * SECOND);
        assertThat(events).isEmpty();
        server.resume();
        world.runFor(0);
        assertThat(events).containsExactly("server frame 1", "server frame 2");
    }

    @Test
    void crashResetsConnections() {
        connect();
        server.crash();
        world.runFor(25 * MILLISECOND);
        assertThat(events).containsExactly("client close");
    }

    @Test
    void powerLossIsSilentUntilTheMachineReturns() {
        Transport.Connection connection = connect();
        server.powerOff();
        connection.send(new byte[1]);
        world.runFor(10 * SECOND);
        assertThat(events).isEmpty();
        server.restart();
        world.runFor(4 * SECOND);
        assertThat(events).containsExactly("client close");
    }

    @Test
    void powerLossKeepsSyncedBytesAndLosesOrTearsOthers() {
        Set<Long> sizes = new TreeSet<>();
        for (int round = 0; round < 50; round++) {
            client.eraseDisk();
            Storage.File file = client.start().storage().open("log/file");
            file.append(new byte[] {1, 2}, 0, 2);
            file.sync(() -> {});
            file.append(new byte[] {3, 4}, 0, 2);
            world.runFor(SECOND);
            client.powerOff();
            Storage.File recovered = client.start().storage().open("log/file");
            byte[] prefix = new byte[2];
            recovered.read(0, prefix, 0, 2);
            assertThat(prefix).containsExactly(1, 2);
            sizes.add(recovered.size());
        }
        assertThat(sizes).containsExactly(2L, 3L, 4L);
    }

    @Test
    void renameIsAtomicAndDurableOnlyAfterItsCallback() {
        Set<String> outcomes = new TreeSet<>();
        for (int round = 0; round < 40; round++) {
            client.eraseDisk();
            Storage storage = client.start().storage();
            storage.open("source").sync(() -> {});
            world.runFor(SECOND);
            storage.rename("source", "target", () -> {});
            world.runFor(round % 2 * SECOND);
            client.powerOff();
            outcomes.add((round % 2 == 0 ? "pending " : "complete ")
                    + client.start().storage().list(""));
        }
        assertThat(outcomes).containsExactly("complete [target]", "pending [source]", "pending [target]");
    }

    @Test
    void fullDiskRefusesTheWholeAppend() {
        client.getDisk().setCapacity(3);
        Storage.File file = client.start().storage().open("file");
        assertThatThrownBy(() -> file.append(new byte[4], 0, 4)).isInstanceOf(UncheckedIOException.class);
        assertThat(file.size()).isZero();
    }

    private Transport.Connection connect() {
        server.start(environment -> environment.transport().listen(connection -> new Recorder("server")));
        Transport.Connection connection = client.start().transport().connect("server", new Recorder("client"));
        world.runUntil(() -> events.remove("client connect"), 45 * MILLISECOND);
        return connection;
    }

    private final class Recorder implements Transport.Handler {
        private final String name;

        Recorder(String name) {
            this.name = name;
        }

        @Override
        public void onConnect() {
            events.add(name + " connect");
        }

        @Override
        public void onFrame(byte[] frame) {
            events.add(name + " frame " + frame.length);
        }

        @Override
        public void onClose(String cause) {
            events.add(name + " close");
        }
    }
}
