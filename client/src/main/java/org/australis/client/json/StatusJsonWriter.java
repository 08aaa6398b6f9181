package org.australis.client.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** Writes a cluster's status as JSON, with ISO 8601 timestamps. */
public final class StatusJsonWriter {
    private final JsonGenerator generator;

    private StatusJsonWriter(JsonGenerator generator) {
        this.generator = generator;
    }

    public static String formatStatus(ClusterStatus status) {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            new StatusJsonWriter(generator).writeStatus(status);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }

    /** Writes the same text as UTF-8, in parts, and closes {@code output}. */
    public static void writeStatus(ClusterStatus status, OutputStream output) throws IOException {
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            new StatusJsonWriter(generator).writeStatus(status);
        }
    }

    private void writeStatus(ClusterStatus status) throws IOException {
        generator.writeStartObject();
        generator.writeBooleanField("ready", status.ready());
        generator.writeBooleanField("catalog_available", status.catalogAvailable());
        generator.writeStringField("restore_hold", status.restoreHold().isEmpty() ? null : status.restoreHold());
        generator.writeObjectField(
                "nodes",
                status.nodes().stream()
                        .map(node -> Json.MAPPER
                                .<ObjectNode>valueToTree(node)
                                .put("disk_problem", node.diskProblem())
                                .put("postgres_url", formatPostgresUrl(node.url())))
                        .toList());
        generator.writeObjectField("links", status.links());
        generator.writeArrayFieldStart("streams");
        for (StreamStatus stream : status.streams()) {
            writeStream(stream);
        }
        generator.writeEndArray();
        generator.writeArrayFieldStart("queries");
        for (QueryStatus query : status.queries()) {
            writeQuery(query);
        }
        generator.writeEndArray();
        generator.writeEndObject();
    }

    private void writeStream(StreamStatus stream) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("table", stream.table());
        generator.writeStringField("name", stream.name());
        JsonFields.writeUnlessEmpty(generator, "site", stream.site());
        generator.writeStringField("region", stream.region());
        generator.writeStringField("state", stream.state());
        generator.writeBooleanField("source_connected", stream.sourceConnected());
        JsonFields.writeTimestamp(generator, "committed_frontier", stream.committedFrontier());
        JsonFields.writeTimestamp(generator, "live_frontier", stream.liveFrontier());
        JsonFields.writeTimestamp(generator, "restore_time", stream.restoreTime());
        writeSpans("abandoned_spans", stream.abandonedSpans());
        writeSpans("holes", stream.listHoles());
        generator.writeEndObject();
    }

    private void writeSpans(String field, List<Span> spans) throws IOException {
        generator.writeArrayFieldStart(field);
        for (Span span : spans) {
            generator.writeStartObject();
            JsonFields.writeTimestamp(generator, "from", span.from());
            JsonFields.writeTimestamp(generator, "to", span.to());
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    private void writeQuery(QueryStatus query) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("name", query.name());
        generator.writeStringField("max_delay", Durations.formatDuration(query.maxDelayNanos()));
        generator.writeBooleanField("dropped", query.dropped());
        generator.writeBooleanField("record_reachable", query.recordReachable());
        writeProgress(query.state(), query.stableFrontier(), query.liveFrontier(), query.missing());
        writeCorrection(query.findCorrection());
        writeBlockers(query.blockers());
        generator.writeNumberField("scan_error_count", query.scanErrorCount());
        generator.writeStringField("record_failure", query.recordFailure());
        generator.writeStringField("plan_problem", query.planProblem());
        generator.writeObjectField("stages", query.stages());
        writeFallbackHeads(query.fallbackHeads());
        generator.writeArrayFieldStart("fragments");
        for (FragmentStatus fragment : query.fragments()) {
            generator.writeStartObject();
            generator.writeNumberField("stage", fragment.stage());
            generator.writeNumberField("partition", fragment.partition());
            generator.writeStringField("node", fragment.node());
            writeProgress(fragment.state(), fragment.stableFrontier(), fragment.liveFrontier(), fragment.missing());
            writeCorrection(fragment.correction());
            generator.writeObjectField("cost", fragment.cost());
            generator.writeNumberField("state_bytes", fragment.stateBytes());
            generator.writeNumberField("state_file_bytes", fragment.fileBytes());
            generator.writeNumberField("error_count", fragment.errorCount());
            JsonFields.writeUnlessEmpty(generator, "failure", fragment.failure());
            generator.writeEndObject();
        }
        generator.writeEndArray();
        generator.writeEndObject();
    }

    private void writeFallbackHeads(List<ClusterStatus.FallbackStatus> heads) throws IOException {
        generator.writeArrayFieldStart("fallback_heads");
        for (ClusterStatus.FallbackStatus head : heads) {
            generator.writeStartObject();
            generator.writeStringField("node", head.node());
            JsonFields.writeEnum(generator, "state", head.state());
            generator.writeNumberField("subscriber_count", head.subscriberCount());
            JsonFields.writeTimestamp(generator, "live_frontier", head.liveFrontier());
            JsonFields.writeMissing(generator, head.missing());
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    private void writeBlockers(List<Blocker> blockers) throws IOException {
        generator.writeArrayFieldStart("blockers");
        for (Blocker blocker : blockers) {
            generator.writeStartObject();
            JsonFields.writeEnum(generator, "cause", blocker.cause());
            generator.writeStringField("detail", blocker.detail());
            JsonFields.writeMissing(generator, List.of(blocker.input()));
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    private void writeCorrection(ClusterStatus.@Nullable Correction correction) throws IOException {
        if (correction != null) {
            generator.writeObjectFieldStart("correction");
            generator.writeNumberField("progress", correction.progress());
            Long remainingNanos = correction.remainingNanos();
            if (remainingNanos != null) {
                generator.writeNumberField("remaining_seconds", Math.ceilDiv(remainingNanos, Timestamps.SECOND));
            }
            generator.writeEndObject();
        }
    }

    private void writeProgress(FeedState state, long stableFrontier, long liveFrontier, List<MissingInput> missing)
            throws IOException {
        JsonFields.writeEnum(generator, "state", state);
        generator.writeBooleanField("ended", stableFrontier == Timestamps.END);
        JsonFields.writeTimestamp(generator, "stable_frontier", stableFrontier);
        JsonFields.writeTimestamp(generator, "live_frontier", liveFrontier);
        JsonFields.writeMissing(generator, missing);
    }

    /** The port of the HTTP API also serves the PostgreSQL protocol. */
    private static String formatPostgresUrl(String httpUrl) {
        return httpUrl.replaceFirst("^https?://([^/]*).*", "postgresql://australis@$1/australis")
                + (httpUrl.startsWith("https:") ? "?sslmode=verify-full" : "");
    }
}
