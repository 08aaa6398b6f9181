package org.australis.catalog.security;

import java.util.List;
import java.util.function.Consumer;
import org.australis.catalog.BootMemorySection;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;

/**
 * The revocations that this node's catalog copy or boot memory has. The voters may have been restored from before them without anyone
 * declaring it, so it reports them periodically.
 */
final class RevocationMemory {
    /** Revokes those of the tokens that are valid. Returns false if the call must be repeated. */
    static final RpcMethod<RevocationsEntry, Boolean> REPEAT_REVOCATIONS =
            new RpcMethod<>("repeat_revocations", RevocationsEntry.class, Boolean.class);

    private static final long REPORT_PERIOD_NANOS = 30 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final BootMemory bootMemory;
    private RevocationsEntry revocations;
    private boolean isReporting;

    RevocationMemory(Endpoint endpoint) {
        this.endpoint = endpoint;
        bootMemory = new BootMemorySection(endpoint.environment().bootMemory(), "revocations.v1");
        byte[] value = bootMemory.read();
        revocations = value == null ? RevocationsEntry.EMPTY : Json.decode(value, RevocationsEntry.class);
    }

    boolean isRevoked(String tokenHash) {
        return revocations.containsHash(tokenHash);
    }

    void recordRevocations(CatalogSnapshot snapshot) {
        RevocationsEntry merged = revocations.addRevocations(RevocationsEntry.read(snapshot));
        if (!merged.equals(revocations)) {
            revocations = merged;
            bootMemory.write(Json.encode(merged));
        }
        if (!isReporting && !merged.hashPrefixes().isEmpty()) {
            isReporting = true;
            endpoint.scheduler().execute(() -> reportRevocations(0));
        }
    }

    /** Calls the voters in turn, from the one at {@code voterIndex} on. They can be restored while this process runs. */
    private void reportRevocations(int voterIndex) {
        List<String> voters = endpoint.config().catalogVoters();
        Consumer<Boolean> scheduleNext = isApplied -> endpoint.scheduler()
                .schedule(
                        isApplied ? REPORT_PERIOD_NANOS : endpoint.timeouts().failureTimeoutNanos(),
                        () -> reportRevocations((voterIndex + 1) % voters.size()));
        Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                voters.get(voterIndex),
                                REPEAT_REVOCATIONS,
                                revocations,
                                ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS),
                scheduleNext,
                _ -> scheduleNext.accept(false));
    }
}
