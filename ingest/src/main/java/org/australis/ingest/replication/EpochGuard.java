package org.australis.ingest.replication;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.catalog.BootMemorySection;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from counting in an epoch that an earlier process of it has ended. One member suffices to end an epoch,
 * and a rolled-back disk shows no trace of that. So the node needs a bound on the epochs that it has known from outside
 * its disk: from the machine's boot memory, or else from the catalog. See journal/ingest-epoch-rollback.md.
 */
public final class EpochGuard {
    private static final int FORMAT_VERSION = 1;

    /** The content of the boot memory. */
    record KnownEpochs(int version, Map<String, Long> epochsByPartition) {}

    private final Environment environment;
    private final Catalog catalog;
    private final BootMemory bootMemory;
    /** No process of this node has known later epochs than these. Null while there is no such bound. */
    private @Nullable Map<String, Long> epochsByPartition;

    private final Map<String, Long> epochsOfThisProcess = new TreeMap<>();

    private long processId;

    public EpochGuard(Environment environment, Catalog catalog) {
        this.environment = environment;
        this.catalog = catalog;
        renewProcessId();
        bootMemory = new BootMemorySection(environment.bootMemory(), "epochs");
        byte[] stored = bootMemory.read();
        KnownEpochs known = stored == null ? null : Json.decode(stored, KnownEpochs.class);
        if (known != null && known.version() == FORMAT_VERSION) {
            epochsByPartition = new TreeMap<>(known.epochsByPartition());
        }
    }

    /** Reads the catalog's current epochs, with retries. They replace the stored ones, which may be another cluster's. */
    public void fetchEpochs() {
        // A read could be answered by a deposed leader; a transaction needs a majority.
        Futures.addCallbacks(
                catalog.submit(Transaction.create()),
                _ -> adoptEpochs(catalog.getSnapshot()),
                _ -> environment
                        .scheduler()
                        .schedule(environment.timeouts().heartbeatIntervalNanos(), this::fetchEpochs));
    }

    /** Returns the random id of this process for {@link PartitionEntry#joinedProcessIds}. */
    public long getProcessId() {
        return processId;
    }

    /** Call it when this process may have lost acknowledged entries. */
    public void renewProcessId() {
        processId = environment.random().nextLong();
    }

    /** Returns whether only this process of the node can have acknowledged entries in the sets of {@code entry}. */
    public boolean hasJoinedInThisProcess(String node, PartitionEntry entry) {
        return Objects.equals(entry.joinedProcessIds().get(node), processId);
    }

    /** Returns whether no process of this node can have known a later epoch than that of {@code entry}. */
    boolean isLatestKnown(PartitionEntry entry) {
        return epochsByPartition != null
                && entry.epoch() >= epochsByPartition.getOrDefault(entry.id().toString(), 0L);
    }

    /** Call it before the node acts in the epoch of {@code entry}. */
    void recordEpoch(PartitionEntry entry) {
        epochsOfThisProcess.merge(entry.id().toString(), entry.epoch(), Math::max);
        if (epochsByPartition != null) {
            storeEpochs(epochsByPartition);
        }
    }

    private void adoptEpochs(CatalogSnapshot snapshot) {
        Map<String, Long> epochs = new TreeMap<>();
        snapshot.list(PartitionEntry.KIND)
                .forEach(entry -> epochs.put(entry.id().toString(), entry.epoch()));
        storeEpochs(epochs);
    }

    private void storeEpochs(Map<String, Long> epochs) {
        epochsOfThisProcess.forEach((partition, epoch) -> epochs.merge(partition, epoch, Math::max));
        epochsByPartition = epochs;
        bootMemory.write(Json.encode(new KnownEpochs(FORMAT_VERSION, epochs)));
    }
}
