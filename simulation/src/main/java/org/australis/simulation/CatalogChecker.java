package org.australis.simulation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/**
 * Checks the catalog while the world runs. Each version has one value, on all nodes and for all time, and a read that
 * claims to be current includes every change that was acknowledged before it began. A node that restarts on the same disk has
 * the last version that it synced, or no copy: damage never passes for an earlier state.
 */
public final class CatalogChecker {
    private static final long READ_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    /** An entry that only this class writes. */
    public record ProbeEntry(long sequenceNumber) {
        static final CatalogKind<ProbeEntry> KIND = new CatalogKind<>("probe", ProbeEntry.class);
    }

    private record Observation(String nodeName, byte[] content) {}

    private final SimulatedWorld world;
    private final Map<String, ReplicatedCatalog> catalogsByNode = new HashMap<>();
    private final Map<Long, Observation> observationsByVersion = new HashMap<>();
    private final Map<SimulatedDisk, Long> syncedVersionsByDisk = new HashMap<>();
    private long nextSequenceNumber;
    private long acknowledgedVersion;

    CatalogChecker(SimulatedWorld world) {
        this.world = world;
    }

    /** Observes the copy of a node's new process. */
    void observeCatalog(String nodeName, ReplicatedCatalog catalog) {
        catalogsByNode.put(nodeName, catalog);
        SimulatedDisk disk = world.getProcess(nodeName).getDisk();
        long recoveredVersion = catalog.getSnapshot().getVersion();
        long syncedVersion = syncedVersionsByDisk.getOrDefault(disk, 0L);
        if (recoveredVersion == 0) {
            syncedVersionsByDisk.remove(disk);
        }
        // A node with a full disk shows versions that it cannot store.
        if (recoveredVersion > 0 && recoveredVersion < syncedVersion && !disk.hasRefusedAppend()) {
            reportViolation(nodeName + " recovered version " + recoveredVersion
                    + " from the disk that had synced version " + syncedVersion);
        }
        checkVersion(nodeName, catalog.getSnapshot());
        catalog.addListener(_ -> {
            syncedVersionsByDisk.put(disk, catalog.getSnapshot().getVersion());
            checkVersion(nodeName, catalog.getSnapshot());
        });
    }

    /** Notes that all nodes are restored from a backup, so that the later versions get new values. */
    public void recordRestore() {
        observationsByVersion.clear();
        syncedVersionsByDisk.clear();
        acknowledgedVersion = 0;
    }

    /** Submits a change through a node, unless that is down. */
    public void submitChange(String nodeName) {
        Transaction transaction = Transaction.create();
        transaction.put(ProbeEntry.KIND, nodeName, new ProbeEntry(nextSequenceNumber++));
        runOnNode(
                nodeName,
                catalog -> Futures.addCallbacks(
                        catalog.submit(transaction),
                        _ -> acknowledgedVersion = Math.max(
                                acknowledgedVersion, catalog.getSnapshot().getEntryVersion(ProbeEntry.KIND, nodeName)),
                        _ -> {}));
    }

    /** Reads the current version through a node, unless that is down. */
    public void checkRead(String nodeName) {
        long expectedVersion = acknowledgedVersion;
        runOnNode(
                nodeName,
                catalog -> Futures.addCallbacks(
                        catalog.synchronize(READ_TIMEOUT_NANOS),
                        snapshot -> {
                            if (snapshot.getVersion() < expectedVersion) {
                                reportViolation(nodeName + " read version " + snapshot.getVersion()
                                        + " as current after version " + expectedVersion + " was acknowledged");
                            }
                        },
                        _ -> {}));
    }

    private void runOnNode(String nodeName, Consumer<ReplicatedCatalog> action) {
        SimulatedProcess process = world.getProcess(nodeName);
        ReplicatedCatalog catalog = catalogsByNode.get(nodeName);
        if (process.isRunning() && catalog != null) {
            process.getEnvironment().scheduler().execute(() -> action.accept(catalog));
        }
    }

    private void checkVersion(String nodeName, CatalogState state) {
        WireWriter writer = new WireWriter();
        state.createDelta(0).write(writer);
        byte[] content = writer.toByteArray();
        Observation first = observationsByVersion.putIfAbsent(state.getVersion(), new Observation(nodeName, content));
        if (first != null && !Arrays.equals(first.content(), content)) {
            reportViolation("version " + state.getVersion() + " on " + nodeName + " differs from that which "
                    + first.nodeName() + " had");
        }
    }

    private void reportViolation(String description) {
        world.fail(new ViolationError(Severity.SAFETY, "Catalog: " + description));
    }
}
