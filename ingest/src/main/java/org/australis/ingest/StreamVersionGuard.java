package org.australis.ingest;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.StreamMethods;
import org.australis.ingest.streams.StreamMethods.StreamVersion;
import org.jspecify.annotations.Nullable;

/**
 * Binds the stream statements of one script to the versions that its client knew. Such a script can be delayed until its client has
 * given up, and must then neither override a later statement nor abandon a later hole.
 */
public final class StreamVersionGuard {
    /** Keeps the digest exact as a JavaScript number. */
    private static final long DIGEST_MASK = (1L << 48) - 1;

    private static final StreamVersion INITIAL_VERSION = new StreamVersion(StreamState.ACTIVE, 0, Timestamps.BEGINNING);

    private final Map<String, Map<String, StreamVersion>> versionsByTable = new TreeMap<>();
    private @Nullable String ambiguousStream;

    /** Throws CONFLICT unless the client has named the digest of the recorded versions, or the script cannot be meant for earlier ones. */
    public void requireKnownVersions(@Nullable Long clientDigest) {
        long digest = computeDigest();
        if (clientDigest == null ? ambiguousStream != null : clientDigest != digest) {
            String cause = clientDigest == null
                    ? "stream '" + ambiguousStream + "' may have changed since this request was sent"
                    : "the streams have changed since that stream_version";
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    cause + "; no statement was run; to confirm, repeat the request with the parameter stream_version="
                            + digest);
        }
    }

    /** Records the versions of the streams of one statement, before any statement runs. {@code target} is null for ABANDON HOLES. */
    void recordVersions(String table, Map<String, StreamVersion> versionsByStream, @Nullable StreamState target) {
        versionsByStream.forEach((stream, version) -> {
            getVersions(table).putIfAbsent(stream, version);
            if (ambiguousStream == null && mayOverrideLaterChange(version, target)) {
                ambiguousStream = stream;
            }
        });
    }

    /** Throws CONFLICT if the change to {@code target} would override one that has followed {@link #recordVersions}. */
    void requireUnchanged(String table, Map<String, StreamVersion> versionsByStream, StreamState target) {
        versionsByStream.forEach((stream, version) -> {
            if (version.state() != target
                    && version.changeCount() != getVersion(table, stream).changeCount()) {
                throw createChangeError(stream);
            }
        });
    }

    /** Throws CONFLICT if a hole has appeared after {@link #recordVersions}. */
    void requireKnownHoles(StreamMethods.Holes holes) {
        holes.spansByStream().forEach((stream, spans) -> {
            if (!spans.isEmpty()
                    && spans.getLast().to()
                            > getVersion(holes.id().table(), stream).holesEnd()) {
                throw createChangeError(stream);
            }
        });
    }

    /** Records the script's own change of the streams that had {@code versionsByStream}. */
    void recordChange(String table, Map<String, StreamVersion> versionsByStream, StreamState target) {
        versionsByStream.forEach((stream, version) -> {
            if (target != StreamState.CLOSED && version.state() != StreamState.CLOSED) {
                getVersions(table)
                        .put(
                                stream,
                                new StreamVersion(
                                        target,
                                        version.changeCount() + 1,
                                        getVersion(table, stream).holesEnd()));
            }
        });
    }

    /** No statement can undo a close. A first pause and its resumption have no predecessor that a request could be a copy of. */
    private static boolean mayOverrideLaterChange(StreamVersion version, @Nullable StreamState target) {
        return switch (target) {
            case null -> version.holesEnd() != Timestamps.BEGINNING;
            case PAUSED -> version.state() == StreamState.ACTIVE && version.changeCount() > 0;
            case ACTIVE -> version.state() == StreamState.PAUSED && version.changeCount() > 1;
            case CLOSED -> false;
        };
    }

    private long computeDigest() {
        return DIGEST_MASK
                & versionsByTable.values().stream()
                        .flatMap(versions -> versions.values().stream())
                        .flatMapToLong(version -> LongStream.of(version.changeCount(), version.holesEnd()))
                        .reduce(1, (digest, value) -> RowHash.mix(digest + value));
    }

    private StreamVersion getVersion(String table, String stream) {
        return getVersions(table).getOrDefault(stream, INITIAL_VERSION);
    }

    private Map<String, StreamVersion> getVersions(String table) {
        return versionsByTable.computeIfAbsent(table, _ -> new TreeMap<>());
    }

    private static AustralisException createChangeError(String stream) {
        return new AustralisException(
                AustralisException.Code.CONFLICT, "stream '" + stream + "' has changed since this script arrived");
    }
}
