package org.australis.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.workload.InputData;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/** Creates the streams of one site through its source's endpoint, retrying through faults, and then starts the source. */
final class SiteCreator {
    private static final long RETRY_NANOS = Timestamps.SECOND / 2;

    private final SimulatedWorld world;
    private final Endpoint endpoint;
    private final AdminClient admin;
    private final InputData input;
    private final int site;
    private final SourceHistory source;
    private final Deque<String> pendingTables;
    private long latestStart = Timestamps.BEGINNING;

    SiteCreator(SimulatedWorld world, Endpoint endpoint, InputData input, int site, SourceHistory source) {
        this.world = world;
        this.endpoint = endpoint;
        this.input = input;
        this.site = site;
        this.source = source;
        admin = new AdminClient(endpoint);
        pendingTables = new ArrayDeque<>(InputData.listTables(site));
    }

    /** Returns whether the source's first segment has been acknowledged. */
    boolean isFinished() {
        return source.isAcknowledged(source.getFirstTick());
    }

    /** A failed statement may have taken effect, so each attempt begins by reading what exists. */
    void createStreams() {
        String table = pendingTables.peek();
        if (table == null) {
            source.start(latestStart);
        } else {
            Futures.addCallbacks(
                    admin.describeTable(table), description -> createAbsentStreams(table, description), this::retry);
        }
    }

    private void createAbsentStreams(String table, AdminMethods.TableDescription description) {
        List<String> absentStreams = new ArrayList<>(input.listStreams(table, site));
        for (AdminMethods.StreamDescription stream : description.streams()) {
            if (absentStreams.remove(stream.name())) {
                latestStart = Math.max(latestStart, stream.start());
            }
        }
        if (absentStreams.isEmpty()) {
            pendingTables.remove();
            createStreams();
            return;
        }
        String options = "region = '" + endpoint.region() + "'"
                + (table.equals(InputData.EVENTS) ? ", site = '" + site + "'" : "");
        String sql = absentStreams.stream()
                .map(stream -> "CREATE STREAM '" + stream + "' INTO " + table + " WITH (" + options + ");")
                .collect(Collectors.joining("\n"));
        Futures.addCallbacks(admin.executeSql(sql), _ -> createStreams(), this::retry);
    }

    private void retry(AustralisException error) {
        if (error.code() == AustralisException.Code.UNAVAILABLE || error.code() == AustralisException.Code.CONFLICT) {
            endpoint.scheduler().schedule(RETRY_NANOS, this::createStreams);
        } else {
            world.fail(error);
        }
    }
}
