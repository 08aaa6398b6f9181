package org.australis.server.api;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.source.RowAssertion;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.server.api.RequestParser.SegmentRequest;
import org.australis.server.http.HttpExchange;

/** Serves the requests that write to a table. */
final class TableHandler {
    private static final int MAX_GROUP_COUNT = 10_000;
    /** The futures, the pending segment and its map entries, the receipt, and the queued message. */
    private static final long BYTES_PER_GROUP = 2 << 10;

    private final AustralisClient client;
    private final LocalNode node;
    private final Map<SourceKey, Source> sources = new ConcurrentHashMap<>();
    private final Map<String, SegmentMerger> mergersByTable = new ConcurrentHashMap<>();

    private record SourceKey(String table, boolean hasAllRows) {}

    /** The body of a successful response. */
    record Acknowledgement(int segmentCount, long rowCount) {}

    TableHandler(AustralisClient client, LocalNode node) {
        this.node = node;
        this.client = client;
    }

    /** Validates the whole request before it sends any segment. */
    void ingestSegments(HttpExchange exchange, String table) {
        node.requireNoRestoreHold();
        TableEntry entry = node.getTableEntry(table);
        if (entry.definition().reference()) {
            throw AustralisException.invalid("'" + entry.definition().name()
                    + "' is a reference table; load its rows instead of sending segments");
        }
        SegmentRequest request =
                RequestParser.parseSegments(entry.definition(), exchange.getBody(), exchange::reserveMemory);
        node.authorizeStreams(
                exchange.getPrincipal(),
                entry.definition().name(),
                request.segments().stream()
                        .flatMap(segment -> segment.streams().stream())
                        .toList());
        SegmentMerger merger = getMerger(entry);
        List<IntList> groups = merger.groupSegments(request);
        if (groups.size() > MAX_GROUP_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the request has over " + MAX_GROUP_COUNT + " segments after those of one span are merged");
        }
        exchange.reserveMemory(2 * request.estimateBytes() + BYTES_PER_GROUP * groups.size());
        new SegmentDelivery(getSource(entry.definition(), request.hasAllRows()), merger, request).sendGroups(groups);
        exchange.respondWithJson(
                new Acknowledgement(request.segments().size(), request.rows().rowCount()));
    }

    void loadReferenceTable(HttpExchange exchange, String table) {
        TableDefinition definition = node.getTableDefinition(table);
        if (!definition.reference()) {
            throw AustralisException.invalid(
                    "'" + definition.name() + "' is not a reference table; send segments to it");
        }
        Batch rows = RequestParser.parseReferenceRows(definition, exchange.getBody(), exchange::reserveMemory);
        node.runAsPrincipal(exchange, admin -> admin.loadReferenceTable(definition.name(), rows));
        exchange.respondWithJson(Map.of("row_count", rows.rowCount()));
    }

    /** All requests share one source per table and value of {@code hasAllRows}. The memory reservations of the requests bound what it holds. */
    private Source getSource(TableDefinition definition, boolean hasAllRows) {
        return sources.compute(new SourceKey(definition.name(), hasAllRows), (key, source) -> {
            if (source != null && source.getDefinition().equals(definition)) {
                return source;
            }
            Source newSource = client.openSource(
                    key.table(),
                    new SourceOptions(Long.MAX_VALUE, null)
                            .withHoleListener(_ -> {})
                            .withFailureWithoutSpace()
                            .withRowAssertion(hasAllRows ? RowAssertion.ALWAYS : RowAssertion.NEVER));
            if (source != null) {
                source.close();
            }
            return newSource;
        });
    }

    @SuppressWarnings("ReferenceEquality") // The catalog keeps an unchanged entry, and a comparison reads every stream.
    private SegmentMerger getMerger(TableEntry entry) {
        return mergersByTable.compute(
                entry.definition().name(),
                (_, merger) -> merger != null && merger.getEntry() == entry ? merger : new SegmentMerger(entry));
    }
}
