package org.australis.dataflow;

import java.util.LinkedHashMap;
import org.australis.core.AustralisException;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.RecordLease;

/** The positions of the subscribers of this node's records. Retention trims nothing that one of them has yet to read. */
final class ReaderLeases {
    static final long LEASE_NANOS = 60 * Timestamps.SECOND;
    /** Leases are not stored, so nothing is trimmed after a start until the readers have renewed them. */
    private static final long RECOVERY_NANOS = 3 * RecordLease.RENEWAL_PERIOD_NANOS;

    private static final int MAX_LEASE_COUNT = 100_000;

    private record Key(long queryId, long readerId) {}

    private record Position(long from, long expiryNanos) {}

    private final Clock clock;
    private final long startNanos;
    /** In order of expiry. */
    private final LinkedHashMap<Key, Position> positions = new LinkedHashMap<>();

    ReaderLeases(Clock clock) {
        this.clock = clock;
        startNanos = clock.monotonicNanos();
    }

    void renewLease(RecordLease lease) {
        removeExpiredLeases();
        Key key = new Key(lease.queryId(), lease.readerId());
        positions.remove(key);
        if (lease.from() == Timestamps.END) {
            return;
        }
        if (positions.size() >= MAX_LEASE_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a node holds at most " + MAX_LEASE_COUNT + " record leases");
        }
        positions.put(key, new Position(lease.from(), clock.monotonicNanos() + LEASE_NANOS));
    }

    /** Returns the earliest time that a reader of the version needs, or {@code Timestamps.END}. */
    long findOldestPosition(long queryId) {
        if (clock.monotonicNanos() - startNanos < RECOVERY_NANOS) {
            return Timestamps.BEGINNING;
        }
        removeExpiredLeases();
        return positions.entrySet().stream()
                .filter(entry -> entry.getKey().queryId() == queryId)
                .mapToLong(entry -> entry.getValue().from())
                .reduce(Timestamps.END, Math::min);
    }

    private void removeExpiredLeases() {
        while (!positions.isEmpty() && positions.firstEntry().getValue().expiryNanos() <= clock.monotonicNanos()) {
            positions.pollFirstEntry();
        }
    }
}
