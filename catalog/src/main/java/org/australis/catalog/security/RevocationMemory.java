package org.australis.catalog.security;

import java.util.List;
import org.australis.catalog.BootMemorySection;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Futures;
import org.australis.core.wire.Json;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;

/**
 * The revocations that this node's catalog copy or boot memory has. The voters may have been restored from before them without anyone
 * declaring it, so each process reports them once.
 */
final class RevocationMemory {
    /** Revokes those of the tokens that are valid. Returns false if the call must be repeated. */
    static final RpcMethod<RevocationsEntry, Boolean> REPEAT_REVOCATIONS =
            new RpcMethod<>("repeat_revocations", RevocationsEntry.class, Boolean.class);

    private final Endpoint endpoint;
    private final BootMemory bootMemory;
    private RevocationsEntry revocations;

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
    }

    /** Calls the voters in turn, from the one at {@code voterIndex} on, until one has applied the revocations. */
    void reportRevocations(int voterIndex) {
        if (revocations.hashPrefixes().isEmpty()) {
            return;
        }
        List<String> voters = endpoint.config().catalogVoters();
        Runnable retry = () -> endpoint.scheduler()
                .schedule(
                        endpoint.timeouts().failureTimeoutNanos(),
                        () -> reportRevocations((voterIndex + 1) % voters.size()));
        Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                voters.get(voterIndex),
                                REPEAT_REVOCATIONS,
                                revocations,
                                ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS),
                isApplied -> {
                    if (!isApplied) {
                        retry.run();
                    }
                },
                _ -> retry.run());
    }
}
