package org.australis.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.Test;

class SyncFaultTest {
    private final SimulatedWorld world = new SimulatedWorld(7);
    private final SimulatedProcess node = world.addProcess("node", "east");
    private final SimulatedDisk disk = node.getDisk();
    private final List<String> callbacks = new ArrayList<>();

    @Test
    void hungOperationsCompleteInOrderAfterTheRelease() {
        Storage.File file = restartAndOpen();
        disk.hangSyncs();
        appendAndSync(file, "first", 1, 2);
        node.getEnvironment().storage().rename("log", "renamed", () -> callbacks.add("rename"));
        node.getEnvironment().scheduler().schedule(SECOND, () -> callbacks.add("timer"));
        world.runFor(60 * SECOND);
        assertThat(callbacks).containsExactly("timer");
        assertThat(readAll(file)).containsExactly(1, 2);
        disk.releaseSyncs();
        world.runFor(0);
        assertThat(callbacks).containsExactly("timer", "first", "rename");
    }

    @Test
    void hangOutlastsAPowerLoss() {
        disk.hangSyncs();
        appendAndSync(restartAndOpen(), "before", 1);
        node.powerOff();
        appendAndSync(restartAndOpen(), "after", 2);
        assertThat(callbacks).isEmpty();
        disk.releaseSyncs();
        world.runFor(0);
        assertThat(callbacks).containsExactly("after");
    }

    @Test
    void failedSyncEndsTheProcessAndALaterSyncDoesNotWriteItsBytes() {
        Storage.File file = failSyncAndRestart();
        assertThat(readAll(file)).containsExactly(1, 2, 3, 4);
        appendAndSync(file, "later", 5);
        assertThat(callbacks).containsExactly("durable", "later");
        node.powerOff();
        assertThat(readAll(restartAndOpen())).containsExactly(1, 2, 0, 0, 5);
    }

    @Test
    void rewrittenBytesSurviveAPowerLoss() {
        Storage.File file = failSyncAndRestart();
        file.truncate(3);
        appendAndSync(file, "rewritten", 4);
        node.powerOff();
        assertThat(readAll(restartAndOpen())).containsExactly(1, 2, 0, 4);
    }

    @Test
    void onlyASyncWithDirtyBytesInAMatchingFileFails() {
        Storage.File file = restartAndOpen();
        disk.failNextSync("log"::equals);
        appendAndSync(file, "clean");
        appendAndSync(node.getEnvironment().storage().open("other"), "other", 1);
        disk.cancelSyncFailure();
        appendAndSync(file, "cancelled", 1);
        assertThat(callbacks).containsExactly("clean", "other", "cancelled");
        assertThat(disk.getFailedSyncCount()).isZero();
    }

    private Storage.File failSyncAndRestart() {
        Storage.File file = restartAndOpen();
        appendAndSync(file, "durable", 1, 2);
        disk.failNextSync(_ -> true);
        appendAndSync(file, "failed", 3, 4);
        assertThat(node.isRunning()).isFalse();
        assertThat(disk.getFailedSyncCount()).isOne();
        return restartAndOpen();
    }

    private Storage.File restartAndOpen() {
        return node.start().storage().open("log");
    }

    private void appendAndSync(Storage.File file, String callbackName, int... values) {
        for (int value : values) {
            file.append(new byte[] {(byte) value}, 0, 1);
        }
        file.sync(() -> callbacks.add(callbackName));
        world.runFor(SECOND);
    }

    private static byte[] readAll(Storage.File file) {
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        return bytes;
    }
}
