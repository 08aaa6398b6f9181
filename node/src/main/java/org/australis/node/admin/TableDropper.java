package org.australis.node.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DroppedStreamsEntry;
import org.australis.catalog.metadata.DroppedTableEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TableIdentityEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.TrimSuspensionEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamAdministration;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.sql.statement.Statement;

/** Runs DROP TABLE. Only PURGE deletes rows or records, and only CASCADE drops what depends on the table, except for queries with an owner. */
record TableDropper(Statement.DropTable statement, CatalogDraft draft, SchemaEditor editor) {
    /** Asks the partitions what {@link #dropTable} needs to know. A closed stream stays closed and gets no row, so the answer stays true. */
    static CompletableFuture<List<StreamStatus>> fetchStreams(
            StreamAdministration streams, CatalogSnapshot snapshot, Statement.DropTable statement) {
        TableEntry table = snapshot.find(TableEntry.KIND, statement.name());
        return table == null || table.streams().isEmpty() || (statement.cascade() && statement.purge())
                ? CompletableFuture.completedFuture(List.of())
                : streams.fetchTableStatus(statement.name())
                        .thenApply(StreamAdministration.TableStatus::confirmedStreams);
    }

    /** Returns the statement's message. It runs the planner, and so belongs outside the event loop. The draft is invalid after an error. */
    String dropTable(List<StreamStatus> confirmedStreams) {
        String name = statement.name();
        TableEntry table = draft.getSnapshot().find(TableEntry.KIND, name);
        if (table == null) {
            return SchemaEditor.reportAbsence(TableEntry.KIND, name, statement.ifExists());
        }
        if (!statement.cascade() || !statement.purge()) {
            requireFinishedStreams(table, confirmedStreams);
        }
        List<String> viewNames = listViews();
        List<String> dependents = new ArrayList<>(purgeQueries());
        for (String viewName : viewNames) {
            editor.dropView(new Statement.DropView(statement.position(), viewName, false));
            dependents.add("view " + viewName);
        }
        List<PartitionEntry> partitions = PartitionCaller.listPartitions(draft.getSnapshot(), name);
        if (!partitions.isEmpty()) {
            // A fence can be open at the next membership version.
            draft.putCompanionEntry(
                    DroppedTableEntry.KIND,
                    name,
                    new DroppedTableEntry(
                            name,
                            DroppedTableEntry.resolveEntry(draft.getSnapshot(), name)
                                            .dropCount()
                                    + 1,
                            table.membershipVersion() + 2));
        }
        ReferenceTableEntry.listEarlierGenerations(draft.getSnapshot(), name)
                .forEach(generation -> draft.deleteEntry(
                        ReferenceTableEntry.KIND, ReferenceTableEntry.formatEarlierName(name, generation)));
        partitions.forEach(partition ->
                draft.deleteEntry(PartitionEntry.KIND, partition.id().toString()));
        List.of(
                        TableEntry.KIND,
                        TableIdentityEntry.KIND,
                        ReferenceTableEntry.KIND,
                        DroppedStreamsEntry.KIND,
                        TrimLimitEntry.KIND,
                        TrimSuspensionEntry.KIND)
                .forEach(kind -> draft.deleteEntry(kind, name));
        // Members that are cut off together would acknowledge the rows of a later table into this one.
        draft.releaseName(
                TableEntry.KIND,
                name,
                partitions.stream()
                        .flatMap(partition -> partition.listHolders().stream())
                        .distinct()
                        .toList());
        return "dropped table " + name + (dependents.isEmpty() ? "" : ", with " + String.join(", ", dependents));
    }

    private void requireFinishedStreams(TableEntry table, List<StreamStatus> confirmedStreams) {
        Map<List<String>, StreamStatus> statuses = new HashMap<>();
        confirmedStreams.forEach(status -> statuses.put(List.of(status.region(), status.name()), status));
        for (TableEntry.Stream stream : table.streams()) {
            StreamStatus status = statuses.get(List.of(stream.region(), stream.name()));
            String subject = "stream '" + stream.name() + "' of table '" + statement.name() + "'";
            if (status == null) {
                throw new AustralisException(
                        Code.UNAVAILABLE, "region " + stream.region() + " has not confirmed the state of " + subject);
            }
            if (!status.state().equals("closed")) {
                throw new AustralisException(
                        Code.CONFLICT, subject + " is not closed; drop the streams first, or use CASCADE PURGE");
            }
            if (status.rowsEnd() != Timestamps.BEGINNING && !statement.purge()) {
                throw new AustralisException(Code.CONFLICT, subject + " has rows; use PURGE to delete them");
            }
        }
    }

    /** Purges the latest query first, since one can read the record of an earlier one. */
    private List<String> purgeQueries() {
        List<String> names = draft.getSnapshot().list(QueryEntry.KIND).stream()
                .filter(query -> query.plan().referenceTables().contains(statement.name())
                        || query.plan().scans().stream()
                                .anyMatch(scan -> scan.table().equals(statement.name())))
                .sorted(Comparator.comparingLong(QueryEntry::id).reversed())
                .map(QueryEntry::resolveQueryName)
                .distinct()
                .toList();
        List<String> unownedNames = names.stream()
                .filter(name -> draft.getSnapshot()
                                .get(QueryEntry.KIND, name)
                                .settings()
                                .owner()
                        == null)
                .toList();
        if (!unownedNames.isEmpty() && !(statement.cascade() && statement.purge())) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "query '" + unownedNames.getLast() + "' reads '" + statement.name()
                            + "'; drop it with PURGE first, or use CASCADE PURGE");
        }
        names.forEach(name -> editor.dropQuery(new Statement.DropQuery(statement.position(), name, false, true)));
        return names.stream().map(name -> "query " + name).toList();
    }

    /** A view has more dependencies than each view that it reads, so this order has the readers first. */
    private List<String> listViews() {
        List<String> names = draft.getSnapshot().list(ViewEntry.KIND).stream()
                .filter(view -> view.dependencies().contains(statement.name()))
                .sorted(Comparator.comparingInt(view -> -view.dependencies().size()))
                .map(ViewEntry::name)
                .toList();
        if (!names.isEmpty() && !statement.cascade()) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "view '" + names.getFirst() + "' reads '" + statement.name() + "'; drop it first, or use CASCADE");
        }
        return names;
    }
}
