package org.australis.protocol.admin;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.LongText;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.Permission;
import org.jspecify.annotations.Nullable;

/** The client-facing calls. Every node serves all of them. */
public final class AdminMethods {
    /** A statement other than SHOW and EXPLAIN needs the permission ADMIN. */
    public static final RpcMethod<SqlRequest, SqlResponse> EXECUTE_SQL =
            new RpcMethod<>("execute_sql", SqlRequest.class, SqlResponse.class, Permission.READ);
    /** Answered from the node's copy of the catalog, so it works during a split. */
    public static final RpcMethod<TableRequest, TableDescription> DESCRIBE_TABLE =
            new RpcMethod<>("describe_table", TableRequest.class, TableDescription.class, Permission.INGEST);
    /** Answered from the node's copy of the catalog, so it works during a split. */
    public static final RpcMethod<NameRequest, QueryDescription> DESCRIBE_QUERY =
            new RpcMethod<>("describe_query", NameRequest.class, QueryDescription.class, Permission.READ);

    /** As {@link #DESCRIBE_QUERY}, for each version of the query. */
    public static final RpcMethod<VersionsRequest, QueryVersions> DESCRIBE_VERSIONS =
            new RpcMethod<>("describe_versions", VersionsRequest.class, QueryVersions.class, Permission.READ);

    /** For the latest version of a query. Fails with UNAVAILABLE if no replica of a fragment with sessions answers. */
    public static final RpcMethod<NameRequest, SessionProgress> GET_SESSION_PROGRESS =
            new RpcMethod<>("get_session_progress", NameRequest.class, SessionProgress.class, Permission.READ);

    public static final RpcMethod<ReferenceRows, SqlResponse> LOAD_REFERENCE_TABLE =
            new RpcMethod<>("load_reference_table", ReferenceRows.class, SqlResponse.class, Permission.ADMIN);
    /** The request names a query, or is empty for the whole cluster. */
    public static final RpcMethod<NameRequest, ClusterStatus> GET_STATUS =
            new RpcMethod<>("get_status", NameRequest.class, ClusterStatus.class, Permission.STATUS);

    public static final RpcMethod<OutcomeRequest, ScriptOutcome> GET_SCRIPT_OUTCOME =
            new RpcMethod<>("get_script_outcome", OutcomeRequest.class, ScriptOutcome.class, Permission.READ);

    public static final RpcMethod<Ping, PingResponse> PING =
            new RpcMethod<>("ping", Ping.class, PingResponse.class, Permission.STATUS);

    /** For a replica of a record. The response is whether the version may have a retention, and so needs further leases. */
    public static final RpcMethod<RecordLease, Boolean> LEASE_RECORD =
            new RpcMethod<>("lease_record", RecordLease.class, Boolean.class, Permission.READ);

    private AdminMethods() {}

    /**
     * Keeps retention from trimming a version's record at or after {@code from}. It replaces the reader's previous lease, and expires
     * unless it is renewed. {@code Timestamps.END} releases it.
     */
    public record RecordLease(long queryId, long readerId, long from) {
        public static final long RENEWAL_PERIOD_NANOS = 3 * Timestamps.SECOND;
    }

    /**
     * States that each row with a result time before {@code inputEnd} has passed through its next session, and has reached the
     * following one or the stable record before {@code outputEnd}.
     *
     * @param sessionDepth the largest number of session operators through which a table row passes
     */
    public record SessionProgress(long versionId, long inputEnd, long outputEnd, int sessionDepth) {}

    /** Asks whether a node is alive. */
    public record Ping() {}

    /** {@code catalogAvailable} is whether the node is in contact with a catalog leader. */
    public record PingResponse(
            boolean catalogAvailable,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean diskFailed) {}

    /**
     * A span that the record lacks because its version has failed.
     *
     * @param isContinuation whether that is the continuation of a version, whose failure no replica announces to subscribers
     */
    public record FailedSpan(long from, long to, String reason, boolean isContinuation) {}

    /**
     * The versions of a query, oldest first. Each produces the record from its start to that of the next.
     *
     * @param recomputationIds the versions that have the plan of their predecessor, and so the same output
     * @param fallbackHosts the nodes that a subscriber asks for a fallback head, in order of preference
     * @param mayBeStale whether the answering node could not confirm its copy of the catalog with the leader
     */
    public record QueryVersions(
            List<QueryDescription> versions,
            List<Long> recomputationIds,
            List<FailedSpan> failedSpans,
            List<String> fallbackHosts,
            boolean mayBeStale) {
        /** Returns whether retention has deleted the first version. */
        public boolean hasExpiredVersion() {
            return versions.getFirst().id() != versions.getFirst().firstId();
        }

        /** Returns the time from which versions that {@code known} lacks produce other output, or {@code Timestamps.END}. */
        public long findChangeSince(QueryVersions known) {
            return versions.stream()
                    .filter(version ->
                            version.id() > known.versions.getLast().id() && !recomputationIds.contains(version.id()))
                    .mapToLong(QueryDescription::start)
                    .reduce(Timestamps.END, Math::min);
        }

        /** Returns the version that produces the record at {@code time}, or the first if that time is not retained. */
        public QueryDescription findVersionAt(long time) {
            return versions.reversed().stream()
                    .filter(version -> version.start() <= time)
                    .findFirst()
                    .orElse(versions.getFirst());
        }

        /** Returns the result times of a version. */
        public Span findSpan(QueryDescription version) {
            return new Span(
                    version.start(),
                    versions.stream()
                            .filter(later -> later.id() > version.id())
                            .mapToLong(QueryDescription::start)
                            .findFirst()
                            .orElse(Timestamps.END));
        }

        /** Returns whether a version has {@code id}, or one that retention has deleted can have had it. */
        public boolean mayIncludeId(long id) {
            return (versions.getFirst().firstId() <= id
                            && id < versions.getFirst().id())
                    || versions.stream().anyMatch(version -> version.id() == id);
        }

        /** Returns whether this list has the latest version of {@code other}. */
        public boolean includesLatestOf(QueryVersions other) {
            return versions.stream()
                    .anyMatch(
                            version -> version.id() == other.versions.getLast().id());
        }
    }

    /** Names a query, and the region of its subscriber. */
    public record VersionsRequest(String name, String region) {}

    /** Names a table or query. */
    public record NameRequest(String name) {}

    /**
     * One or more statements, which run in order up to the first error. {@code requestId} is random.
     *
     * @param tokenHash of the client for which a node sends the request, or empty. It is ignored if a client sends it.
     * @param knownVersions null if the client's open connection proves that it still waits
     */
    public record SqlRequest(
            long requestId,
            @LongText String sql,
            String tokenHash,
            @Nullable KnownVersions knownVersions) {}

    /**
     * What a client knew when it sent a script.
     *
     * @param catalogVersion {@link #UNKNOWN_CATALOG_VERSION} if it has named none
     * @param streamVersion the digest with which a node has refused the same script, or null
     */
    public record KnownVersions(
            long catalogVersion, @Nullable Long streamVersion) {
        public static final long UNKNOWN_CATALOG_VERSION = 0;
    }

    /** Names an earlier {@link SqlRequest} to the same node. */
    public record OutcomeRequest(long requestId) {}

    /** What a node knows of a script. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "state")
    public sealed interface ScriptOutcome {
        /** The node did not receive the script, or has restarted or forgotten it. */
        record Unknown() implements ScriptOutcome {}

        /** The script has not finished. */
        record Running() implements ScriptOutcome {}

        /** Every statement succeeded. */
        record Succeeded(SqlResponse response) implements ScriptOutcome {}

        /** A statement failed. */
        record Failed(AustralisException.Code code, String message) implements ScriptOutcome {}
    }

    /** One result per statement. */
    public record SqlResponse(List<StatementResult> results) {}

    /** A message, and a table of text for SHOW and EXPLAIN. */
    public record StatementResult(String message, List<String> columns, List<List<String>> rows) {
        public Schema createSchema() {
            return new Schema(columns.stream()
                    .map(name -> new Field(name, DataType.VARCHAR))
                    .toList());
        }

        public Batch createBatch() {
            BatchBuilder builder = new BatchBuilder(createSchema(), rows.size());
            for (List<String> row : rows) {
                IntStream.range(0, columns.size())
                        .forEach(column -> builder.getColumn(column).appendString(row.get(column)));
                builder.endRow(0);
            }
            return builder.build();
        }
    }

    /**
     * The whole content of a reference table, in the form of {@code BatchCodec}. {@code tokenHash} is as in {@link SqlRequest}.
     *
     * @param boundary the exact result time from which queries join the rows that replace others, or null if the cluster chooses it
     */
    public record ReferenceRows(
            String table,
            byte[] batch,
            boolean replacesRows,
            @Nullable Long boundary,
            String tokenHash) {}

    /**
     * What a source needs to know.
     *
     * @param membersByRegion the nodes of each region's ingest partition, primary first
     * @param clockTime the answering node's wall clock
     * @param mayBeStale whether the answering node could not confirm its copy of the catalog with the leader
     * @param creationTime distinguishes the table from others of its name, in any cluster; a restore preserves it
     */
    public record TableDescription(
            TableDefinition definition,
            List<StreamDescription> streams,
            Map<String, List<String>> membersByRegion,
            long clockTime,
            boolean mayBeStale,
            long creationTime,
            List<String> callerSites) {
        /** {@code ADD COLUMN} succeeds no sooner than this time after the request of any description that lacks the column. */
        public static final long LEASE_NANOS = 3 * Timestamps.SECOND;

        /** Returns whether the sites of the caller's token, if it has any, include that of {@code stream}. */
        public boolean permitsStream(StreamDescription stream) {
            return callerSites.isEmpty() || callerSites.contains(stream.site());
        }
    }

    /** The description has at least the streams that are named in {@code streams}, or all if that is null. */
    public record TableRequest(String name, @Nullable List<String> streams) {}

    /** A stream. {@code site} is empty if it has none, and {@code start} is the time before which it has no rows. */
    public record StreamDescription(String name, String site, String region, long start) {}

    /**
     * What a subscriber needs to know.
     *
     * @param id never reused, unlike the name
     * @param keyColumns the columns that identify an alert across corrections
     * @param monotonic whether more input only adds rows to the result
     * @param outputStage the index of the last stage
     * @param outputNodes the replicas of the last stage
     * @param firstId the {@code id} of the query's first version, which CREATE OR REPLACE QUERY leaves unchanged
     * @param keyTolerances the parts of the key in which the rows of one alert may differ
     * @param alertTiming what the plans of all versions prove
     */
    @JsonIgnoreProperties("bridged_nodes") // An alert state file of version 1 has this property.
    public record QueryDescription(
            long id,
            String name,
            Schema schema,
            List<Integer> keyColumns,
            long start,
            long maxDelayNanos,
            boolean monotonic,
            int outputStage,
            List<String> outputNodes,

            long firstId,
            List<KeyTolerance> keyTolerances,
            AlertTiming alertTiming) {
        /** Supplies the last three components, which the description in an alert state file of an earlier version can lack. */
        public QueryDescription {
            firstId = firstId == 0 ? id : firstId;
            keyTolerances = Objects.requireNonNullElse(keyTolerances, List.of());
            alertTiming = Objects.requireNonNullElse(alertTiming, AlertTiming.UNBOUNDED);
        }

        /** Describes a query that has one version and an exact key. */
        public QueryDescription(
                long id,
                String name,
                Schema schema,
                List<Integer> keyColumns,
                long start,
                long maxDelayNanos,
                boolean monotonic,
                int outputStage,
                List<String> outputNodes) {
            this(
                    id,
                    name,
                    schema,
                    keyColumns,
                    start,
                    maxDelayNanos,
                    monotonic,
                    outputStage,
                    outputNodes,
                    id,
                    List.of(),
                    AlertTiming.UNBOUNDED);
        }
    }
}
