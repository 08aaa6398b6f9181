package org.australis.simulation.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.client.source.SourceSender;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.Futures;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Reference;

/** The source of one site. It sends one segment per table and tick, and records the outcomes. */
public final class SourceHistory {
    private final Endpoint endpoint;
    private final int site;
    private final InputData input;
    private final Reference reference;
    private final Map<String, SourceSender> senders = new LinkedHashMap<>();
    private final BitSet acknowledgedEventTicks = new BitSet();
    private final List<String> refusals = new ArrayList<>();
    private long boundary = Timestamps.BEGINNING;
    private long start = Timestamps.END;
    private int firstTick = Integer.MAX_VALUE;
    private int outstandingCount;

    /** Creates a source that adds all that it sends to {@code reference}. */
    public SourceHistory(Endpoint endpoint, int site, InputData input, Reference reference) {
        this.endpoint = endpoint;
        this.site = site;
        this.input = input;
        this.reference = reference;
    }

    /** Makes the source send the ticks that begin at or after the start of its streams. */
    public void start(long streamStart) {
        start = streamStart;
        InputData.listTables(site).forEach(table -> senders.put(table, new SourceSender(endpoint, table)));
    }

    public boolean isStarted() {
        return start != Timestamps.END;
    }

    /** Returns the first tick sent, or {@code Integer.MAX_VALUE}. */
    public int getFirstTick() {
        return firstTick;
    }

    /** Sends a tick. The last one also closes the streams. */
    public void sendTick(int tick, boolean last) {
        if (InputData.getTickStart(tick) < start) {
            return;
        }
        firstTick = Math.min(firstTick, tick);
        long from = boundary;
        long to = last ? Timestamps.END : InputData.getTickStart(tick + 1);
        boundary = to;
        senders.forEach((table, sender) -> {
            Batch rows = input.generateRows(table, site, tick);
            reference.addInput(table, site, tick, rows);
            outstandingCount++;
            Futures.addCallbacks(
                    sender.send(InputData.listStreams(table, site), from, to, rows),
                    acknowledgement -> {
                        outstandingCount--;
                        if (table.equals(InputData.EVENTS)) {
                            acknowledgedEventTicks.set(tick);
                        }
                    },
                    error -> refusals.add("tick " + tick + " of " + table + ": " + error.getMessage()));
        });
    }

    public boolean isAcknowledged(int tick) {
        return acknowledgedEventTicks.get(tick);
    }

    /** Returns the number of segments that have not been acknowledged. */
    public int getOutstandingCount() {
        return outstandingCount;
    }

    public List<String> getRefusals() {
        return refusals;
    }
}
