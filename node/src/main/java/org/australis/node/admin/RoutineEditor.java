package org.australis.node.admin;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.Schema;
import org.australis.engine.model.Model;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.bind.RoutineBinder;
import org.australis.sql.statement.Statement;

/**
 * Creates and drops the functions and models of a draft. One that something uses cannot change, so the stored SQL of a query keeps
 * its meaning. It runs the planner, and so belongs outside the event loop.
 */
record RoutineEditor(CatalogDraft draft) {
    /** Returns the statement's message. */
    String createRoutine(Statement.CreateRoutine statement) {
        RoutineDefinition routine = statement.definition();
        RoutineDefinition existing = draft.findRoutine(routine.name());
        String subject = routine.kind().getLabel() + " " + routine.name();
        if (existing != null
                && (statement.onExisting() == Statement.OnExisting.FAIL || existing.kind() != routine.kind())) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.CONFLICT,
                            "a " + existing.kind().getLabel() + " named '" + routine.name() + "' already exists");
        }
        if (existing != null && statement.onExisting() == Statement.OnExisting.SKIP) {
            return subject + " already exists";
        }
        RoutineEntry entry =
                new RoutineEntry(routine, RoutineBinder.validateRoutine(routine, statement.contentPosition(), draft));
        return statement.position().locateErrors(() -> {
            boolean isUnchanged = routine.equals(existing);
            if (existing != null && !isUnchanged) {
                requireUnused(existing);
            }
            draft.putEntry(RoutineEntry.KIND, routine.name(), entry);
            return isUnchanged ? subject + " is unchanged" : (existing == null ? "created " : "replaced ") + subject;
        });
    }

    String dropRoutine(Statement.DropRoutine statement) {
        RoutineDefinition routine = draft.findRoutine(statement.name());
        if (routine == null || routine.kind() != statement.kind()) {
            String message = "there is no " + statement.kind().getLabel() + " named '" + statement.name() + "'";
            if (!statement.ifExists()) {
                throw new AustralisException(AustralisException.Code.NOT_FOUND, message);
            }
            return message;
        }
        requireUnused(routine);
        draft.deleteEntry(RoutineEntry.KIND, routine.name());
        draft.releaseName(RoutineEntry.KIND, routine.name(), List.of());
        return "dropped " + routine.kind().getLabel() + " " + routine.name();
    }

    /** Lists a function with its expression, and a model with the hash of its file. */
    static StatementResult listRoutines(RoutineDefinition.Kind kind, CatalogSnapshot snapshot) {
        boolean isModel = kind == RoutineDefinition.Kind.MODEL;
        return new StatementResult(
                "",
                List.of("name", "input", "output", isModel ? "sha256" : "sql"),
                snapshot.list(RoutineEntry.KIND).stream()
                        .map(RoutineEntry::definition)
                        .filter(routine -> routine.kind() == kind)
                        .map(routine -> List.of(
                                routine.name(),
                                formatFields(routine.inputs()),
                                isModel
                                        ? formatFields(routine.outputs())
                                        : routine.outputs().getType(0).toString(),
                                isModel ? computeHash(Model.decodeFile(routine.content())) : routine.content()))
                        .toList());
    }

    private void requireUnused(RoutineDefinition routine) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        String dependency = RoutineDefinition.formatDependency(routine.name());
        Optional<String> user = snapshot.list(RoutineEntry.KIND).stream()
                .filter(entry -> entry.dependencies().contains(dependency))
                .map(entry -> "function '" + entry.definition().name() + "'")
                .findFirst()
                .or(() -> snapshot.list(ViewEntry.KIND).stream()
                        .filter(view -> view.dependencies().contains(dependency))
                        .map(view -> "view '" + view.name() + "'")
                        .findFirst())
                .or(() -> snapshot.list(QueryEntry.KIND).stream()
                        .filter(query -> !query.dropped()
                                && query.sql().toLowerCase(Locale.ROOT).contains(routine.name())
                                && new ViewEditor(draft).listDependencies(query).contains(dependency))
                        .map(query -> "query '" + query.resolveQueryName() + "'")
                        .findFirst());
        if (user.isPresent()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    user.get() + " uses " + routine.kind().getLabel() + " '" + routine.name()
                            + "'; create the new one under another name, and switch to it with CREATE OR REPLACE");
        }
    }

    private static String formatFields(Schema schema) {
        return schema.fields().stream()
                .map(field -> field.name() + " " + field.type())
                .collect(Collectors.joining(", "));
    }

    private static String computeHash(byte[] file) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(file));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
