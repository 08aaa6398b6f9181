package org.australis.node.admin;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.metadata.DroppedTableEntry;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TableIdentityEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.CopyRegions;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.TableChanges;

/** Applies the statements on tables and views, ALTER QUERY and DROP QUERY, to a draft. Each returns its message. */
final class SchemaEditor {
    private final CatalogDraft draft;
    private final ClusterConfig config;
    private final long wallNanos;

    SchemaEditor(CatalogDraft draft, ClusterConfig config, long wallNanos) {
        this.config = config;
        this.wallNanos = wallNanos;
        this.draft = draft;
    }

    /** Applies a statement completely or not at all. */
    String applyStatement(Statement statement) {
        if (statement instanceof Statement.CreateView view) {
            new ViewEditor(draft).putView(view);
            return "created view " + view.name();
        }
        if (statement instanceof Statement.CreateRoutine routine) {
            return new RoutineEditor(draft).createRoutine(routine);
        }
        return statement.position().locateErrors(() -> switch (statement) {
            case Statement.DropRoutine drop -> new RoutineEditor(draft).dropRoutine(drop);
            case Statement.CreateTable table -> createTable(table.definition());
            case Statement.ResumeQuery resume -> resumeQuery(resume.name());
            case Statement.AlterTable change -> alterTable(change);
            case Statement.DropQuery drop -> dropQuery(drop);
            case Statement.DropView drop -> dropView(drop);

            default -> throw new IllegalArgumentException("not a schema change: " + statement);
        });
    }

    private String createTable(TableDefinition definition) {
        draft.requireUnusedName(definition.name());
        requireKnownRegions(definition);
        ChangeConfirmer.requireConfirmedRelease(draft.getSnapshot(), TableEntry.KIND, definition.name());
        long membershipVersion = DroppedTableEntry.resolveEntry(draft.getSnapshot(), definition.name())
                .nextMembershipVersion();
        draft.putEntry(TableEntry.KIND, definition.name(), new TableEntry(definition, membershipVersion, List.of()));
        RestoreHoldEntry hold = draft.getSnapshot().find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME);
        if (hold != null) {
            draft.putEntry(RestoreEntry.KIND, RestoreEntry.NAME, new RestoreEntry(hold.time()));
        }
        draft.putCompanionEntry(TableIdentityEntry.KIND, definition.name(), new TableIdentityEntry(wallNanos));
        return "created table " + definition.name()
                + (definition.reference() || definition.options().containsKey("retention")
                        ? ""
                        : "; it keeps " + Durations.formatDuration(definition.resolveRetentionNanos())
                                + " of event time, which the option retention changes");
    }

    private String alterTable(Statement.AlterTable change) {
        TableEntry table = draft.getSnapshot().get(TableEntry.KIND, change.table());
        TableDefinition definition = TableChanges.applyChange(table.definition(), change);
        requireKnownRegions(definition);
        TableEntry altered = new TableEntry(definition, table.membershipVersion(), table.streams());
        if (definition.schema().size() > table.definition().schema().size()) {
            CatalogDraft preview = draft.createPreview();
            preview.putEntry(TableEntry.KIND, change.table(), altered);
            new ViewEditor(preview).rebindViews(change.table());
            ChangeConfirmer.requestColumnConfirmation(draft, change.table(), config);
        }
        draft.putEntry(TableEntry.KIND, change.table(), altered);
        return "altered table " + change.table();
    }

    private void requireKnownRegions(TableDefinition table) {
        for (String region : CopyRegions.listRegions(table)) {
            if (!config.listRegions().contains(region)) {
                throw AustralisException.invalid("option " + CopyRegions.OPTION + " names the unknown region '" + region
                        + "'; the regions are " + String.join(", ", config.listRegions()));
            }
        }
    }

    private String resumeQuery(String name) {
        QueryEntry query = draft.getSnapshot().get(QueryEntry.KIND, name);
        PlanCheckEntry check = PlanCheckEntry.find(draft.getSnapshot(), query);
        if (check != null
                && check.isStopped()
                && QueryFailures.read(draft.getSnapshot(), query).findQueryFailure() != null) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "query " + name + " cannot be resumed, only replaced or dropped: " + check.problem());
        }
        int failureCount = 0;
        for (QueryEntry version : query.listVersions(draft.getSnapshot())) {
            failureCount += draft.deleteFailures(version);
            VersionState.Ended recordEnd = version.findRecordEnd();
            if (recordEnd != null && recordEnd.end() < recordEnd.maxEnd()) {
                draft.putState(version, recordEnd.withEnd(recordEnd.maxEnd()));
                failureCount++;
            }
            failureCount += resumeRepairs(version);
        }
        return failureCount == 0 ? "query " + name + " has no failed replica" : "resumed query " + name;
    }

    /** Returns the number of failures that it has cleared. Until then a failed repair stays, so that it is not repeated. */
    private int resumeRepairs(QueryEntry version) {
        int failureCount = 0;
        for (QueryEntry repair : version.listRepairs(draft.getSnapshot())) {
            if (repair.continuesFailedVersion()) {
                failureCount += draft.deleteFailures(repair) + resumeRepairs(repair);
            } else if (repair.dropped()) {
                VersionEntries.deleteVersion(draft.getSnapshot(), repair, draft::deleteEntry);
                failureCount++;
            }
        }
        return failureCount;
    }

    String dropQuery(Statement.DropQuery drop) {
        QueryEntry query = draft.getSnapshot().find(QueryEntry.KIND, drop.name());
        if (query == null) {
            return reportAbsence(QueryEntry.KIND, drop.name(), drop.ifExists());
        }
        List<QueryEntry> versions = query.listVersions(draft.getSnapshot());
        if (drop.purge()) {
            for (QueryEntry version : versions) {
                VersionEntries.deleteVersion(draft.getSnapshot(), version, draft::deleteEntry);
            }
            draft.deleteEntry(QueryIdentityEntry.KIND, drop.name());
            draft.releaseName(QueryEntry.KIND, drop.name(), ChangeConfirmer.listRecordNodes(config, versions));
            return "dropped query " + drop.name() + " and purged its record";
        }
        if (!query.dropped() && draft.getSnapshot().find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME) != null) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "the restore may have lost stable rows of query " + drop.name()
                            + "; run 'australis nodes release', send the lost input again, and then repeat the statement");
        }
        for (QueryEntry version : versions) {
            if (!version.dropped()) {
                QueryFailures failures = QueryFailures.read(draft.getSnapshot(), version);
                // Only a fence shows whether the input of a replaced version has reached its boundary.
                boolean needsFence = version.id() != query.id() && failures.findQueryFailure() == null;
                draft.putState(
                        version,
                        new VersionState.Draining(
                                needsFence ? Phase.FENCING : Phase.REPORTING,
                                Timestamps.BEGINNING,
                                failures.findRecordEnd()));
            }
        }
        return "dropped query " + drop.name() + "; its record is kept";
    }

    String dropView(Statement.DropView drop) {
        if (draft.findViewText(drop.name()) == null) {
            return reportAbsence(ViewEntry.KIND, drop.name(), drop.ifExists());
        }
        requireNoDependentView(drop.name());
        List<ViewEditor.Reader> readers = new ViewEditor(draft).listReaders(List.of(drop.name()));
        if (!readers.isEmpty()) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "query '" + readers.getFirst().query().name() + "' reads '" + drop.name()
                            + "'; drop it first, or use CREATE OR REPLACE VIEW");
        }
        draft.deleteEntry(ViewEntry.KIND, drop.name());
        draft.releaseName(ViewEntry.KIND, drop.name(), List.of());
        return "dropped view " + drop.name();
    }

    private void requireNoDependentView(String name) {
        for (ViewEntry view : draft.getSnapshot().list(ViewEntry.KIND)) {
            if (view.dependencies().contains(name)) {
                throw new AustralisException(
                        Code.CONFLICT, "view '" + view.name() + "' reads '" + name + "'; drop it first");
            }
        }
    }

    static String reportAbsence(CatalogKind<?> kind, String name, boolean ifExists) {
        AustralisException error = kind.createNotFoundError(name);
        if (!ifExists) {
            throw error;
        }
        return String.valueOf(error.getMessage());
    }
}
