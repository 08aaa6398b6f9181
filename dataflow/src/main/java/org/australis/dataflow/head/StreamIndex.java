package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInputs;

/**
 * Numbers the streams of all ports of a head, at one membership version. A port's streams keep the order of their table. Further
 * indexes stand for streams that are not known yet: those of a region beyond a fence, and the first one of a table.
 */
final class StreamIndex {
    /**
     * The streams that a label names together.
     *
     * @param region empty for the first stream of a table
     * @param name empty for unknown streams
     */
    record Site(int port, String table, String region, String name) {}

    /** The known and unknown streams of one table in one region, over all ports. */
    record Region(String table, String name, StreamSet streams, StreamSet knownStreams, List<String> siteNames) {}

    private final List<Integer> scansByPort;
    private final long membershipVersion;
    private final boolean hasRepeatedTable;
    private final List<Region> regions = new ArrayList<>();
    private final List<StreamSet> portStreams = new ArrayList<>();
    private final List<List<TableEntry.Stream>> tableStreamsByPort = new ArrayList<>();

    /** Their indexes follow those of the last port. */
    private final List<Site> unknownSites = new ArrayList<>();

    private final List<String> tables = new ArrayList<>();
    private final StreamSet streams = new StreamSet();
    private final StreamSet firstStreams = new StreamSet();

    /** The indexes whose site differs from that of the previous stream. */
    private final BitSet siteStarts = new BitSet();

    /** The first index of each port, and then that of the unknown streams, in 64-bit words. */
    private final int[] wordOffsets;

    /** {@code scansByPort} has indexes into the plan's scans, and {@code streamsByPort} into their tables' streams. */
    StreamIndex(DeployedQuery query, List<Integer> scansByPort, List<StreamSet> streamsByPort) {
        this.scansByPort = scansByPort;
        membershipVersion = query.getStreams().scans().stream()
                .mapToLong(QueryStreams.Scan::membershipVersion)
                .sum();
        int portCount = scansByPort.size();
        wordOffsets = new int[portCount + 1];
        for (int port = 0; port < portCount; port++) {
            portStreams.add(new StreamSet());
            tables.add(query.getScan(scansByPort.get(port)).table());
            tableStreamsByPort.add(query.getTable(scansByPort.get(port)).streams());
            wordOffsets[port + 1] = wordOffsets[port]
                    + Math.ceilDiv(tableStreamsByPort.get(port).size(), Long.SIZE);
        }
        hasRepeatedTable = Set.copyOf(tables).size() < portCount;
        for (int port = 0; port < portCount; port++) {
            streams.or(convertFromTable(port, streamsByPort.get(port)));
            QueryStreams.Scan scan = query.getStreams().scans().get(scansByPort.get(port));
            for (String region : scan.groupByRegion().keySet()) {
                unknownSites.add(createSite(port, region, ""));
            }
            if (scan.awaitsFirstStream()) {
                firstStreams.set(getUnknownOffset() + unknownSites.size());
                unknownSites.add(createSite(port, "", ""));
            }
        }
        streams.set(getUnknownOffset(), getUnknownOffset() + unknownSites.size());
        Site previousSite = null;
        for (int index = streams.nextSetBit(0); index >= 0; index = streams.nextSetBit(index + 1)) {
            Site site = findSite(index);
            siteStarts.set(index, !site.equals(previousSite));
            previousSite = site;
        }
        siteStarts.set(streams.length());
        groupStreams();
    }

    private void groupStreams() {
        Map<Site, StreamSet> streamsByRegion =
                new TreeMap<>(Comparator.comparing(Site::table).thenComparing(Site::region));
        for (int index = siteStarts.nextSetBit(0); index < streams.length(); index = siteStarts.nextSetBit(index + 1)) {
            Site site = findSite(index);
            int end = siteStarts.nextSetBit(index + 1);
            portStreams.get(site.port()).set(index, end);
            streamsByRegion.computeIfAbsent(site, _ -> new StreamSet()).set(index, end);
        }
        streamsByRegion.forEach((site, indexes) -> {
            indexes.and(streams);
            regions.add(new Region(
                    site.table(),
                    site.region(),
                    indexes,
                    indexes.selectBelow(getUnknownOffset()),
                    listSiteNames(indexes)));
        });
    }

    int getScan(int port) {
        return scansByPort.get(port);
    }

    String getTable(int port) {
        return tables.get(port);
    }

    /** Returns the sum over all scans of the query. */
    long getMembershipVersion() {
        return membershipVersion;
    }

    /** Returns the regions in the order of their tables and names. */
    List<Region> getRegions() {
        return regions;
    }

    /** Returns those of {@code indexes} that belong to {@code port}, including its unknown streams. */
    StreamSet selectPort(int port, StreamSet indexes) {
        return tables.size() == 1 ? indexes : StreamSet.intersectSets(indexes, portStreams.get(port));
    }

    /** Returns the names of the known sites of {@code indexes}, in time proportional to their number. */
    List<String> listSiteNames(StreamSet indexes) {
        Set<String> names = new TreeSet<>(MissingInputs.SITE_ORDER);
        for (int index = indexes.nextSetBit(0);
                index >= 0 && index < getUnknownOffset();
                index = indexes.nextSetBit(siteStarts.nextSetBit(index + 1))) {
            names.add(findSite(index).name());
        }
        return List.copyOf(names);
    }

    StreamSet getStreams() {
        return streams;
    }

    Site findSite(int index) {
        if (index >= getUnknownOffset()) {
            return unknownSites.get(index - getUnknownOffset());
        }
        int port = 0;
        while (index >= wordOffsets[port + 1] * Long.SIZE) {
            port++;
        }
        TableEntry.Stream stream = tableStreamsByPort.get(port).get(index - wordOffsets[port] * Long.SIZE);
        return createSite(port, stream.region(), stream.getSiteOrName());
    }

    /** Returns the indexes of the streams that must be created before any output is stable. */
    StreamSet getFirstStreams() {
        return firstStreams;
    }

    StreamSet getUnknownStreams(int port, String region) {
        StreamSet result = new StreamSet();
        int position = unknownSites.indexOf(createSite(port, region, ""));
        if (position >= 0) {
            result.set(getUnknownOffset() + position);
        }
        return result;
    }

    /** Converts indexes into the streams of the table of {@code port}. */
    StreamSet convertFromTable(int port, StreamSet tableStreams) {
        return wordOffsets[port] == 0 || tableStreams.isEmpty()
                ? tableStreams
                : tableStreams.shiftRange(0, tableStreams.length(), wordOffsets[port] * Long.SIZE);
    }

    /** The inverse of {@link #convertFromTable}. It omits the streams of other ports. */
    StreamSet convertToTable(int port, StreamSet indexes) {
        int offset = wordOffsets[port] * Long.SIZE;
        return indexes.isEmpty() ? indexes : indexes.shiftRange(offset, wordOffsets[port + 1] * Long.SIZE, -offset);
    }

    /** Returns {@code indexes}, and those of the same streams at the other ports that read their tables. */
    StreamSet addOtherPorts(StreamSet indexes) {
        StreamSet result = indexes;
        for (int port = 0; hasRepeatedTable && !indexes.isEmpty() && port < tables.size(); port++) {
            for (int other = 0; other < tables.size(); other++) {
                if (other != port && tables.get(other).equals(tables.get(port))) {
                    result = StreamSet.uniteSets(
                            result, selectPort(other, convertFromTable(other, convertToTable(port, indexes))));
                }
            }
        }
        return result;
    }

    /** Converts indexes of {@code previous}, which has a subset of the streams. */
    StreamSet convertFromPrevious(StreamIndex previous, StreamSet indexes) {
        StreamSet result = new StreamSet();
        for (int port = 0; port < tables.size(); port++) {
            result.or(convertFromTable(port, previous.convertToTable(port, indexes)));
        }
        for (int index = indexes.nextSetBit(previous.getUnknownOffset());
                index >= 0;
                index = indexes.nextSetBit(index + 1)) {
            Site site = previous.findSite(index);
            result.or(getUnknownStreams(site.port(), site.region()));
        }
        return result;
    }

    /** Returns the known streams that {@code previous} lacks, by their start. */
    NavigableMap<Long, StreamSet> groupAddedStreams(StreamIndex previous) {
        StreamSet added = StreamSet.subtractSet(streams, convertFromPrevious(previous, previous.streams));
        NavigableMap<Long, StreamSet> streamsByStart = new TreeMap<>();
        for (int port = 0; port < tables.size(); port++) {
            for (int tableIndex : convertToTable(port, added).stream().toArray()) {
                streamsByStart
                        .computeIfAbsent(
                                tableStreamsByPort.get(port).get(tableIndex).start(), _ -> new StreamSet())
                        .set(wordOffsets[port] * Long.SIZE + tableIndex);
            }
        }
        return streamsByStart;
    }

    boolean hasUnknownStreams(StreamSet indexes) {
        return indexes.length() > wordOffsets[tables.size()] * Long.SIZE;
    }

    Site createSite(int port, String region, String name) {
        return new Site(port, tables.get(port), region, name);
    }

    private int getUnknownOffset() {
        return wordOffsets[tables.size()] * Long.SIZE;
    }
}
