package org.australis.sql.statement;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.australis.core.schema.Field;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a script. Table, view and query names are lower case. Stream, site and region names are as written.
 * An executor reports its own errors with {@code position().createError(...)}.
 */
public sealed interface Statement {
    /** Returns the position of the statement's first token. */
    Position position();

    /** CREATE TABLE or CREATE REFERENCE TABLE. */
    record CreateTable(Position position, TableDefinition definition, OnExisting onExisting) implements Statement {}

    /**
     * CREATE STREAM.
     *
     * @param region null if the statement names none
     * @param site empty if the stream has none
     */
    record CreateStream(
            Position position,
            String name,
            String table,
            @Nullable String region,
            String site,
            StartOption start,
            boolean paused,
            OnExisting onExisting)
            implements Statement {}

    /** ALTER STREAM. */
    record AlterStream(Position position, String name, String table, StreamAction action) implements Statement {}

    /**
     * ALTER SITE.
     *
     * @param table null for the site's streams in every table
     */
    record AlterSite(
            Position position, String site, @Nullable String table, StreamAction action) implements Statement {}

    /** ALTER TABLE ... FORCE RECOVERY IN REGION: overrides the trust rule of an ingest partition. */
    record ForceRecovery(Position position, String table, String region) implements Statement {}

    /** A column of ALTER TABLE ... ADD COLUMN. */
    record AddedColumn(Field field, boolean ifNotExists) {}

    /** ALTER TABLE ... ADD COLUMN, SET or RESET. The names of options are lower case. */
    record AlterTable(
            Position position,
            String table,
            List<AddedColumn> addedColumns,
            Map<String, String> options,
            List<String> removedOptions)
            implements Statement {}

    /**
     * CREATE VIEW. A catalog stores {@code select.text()}.
     *
     * @param boundary the exact boundary at which a replacement switches the view's readers, or empty if the statement chooses it
     */
    record CreateView(Position position, String name, SqlText select, OnExisting onExisting, OptionalLong boundary)
            implements Statement {}

    /** CREATE QUERY. */
    record CreateQuery(Position position, String name, QueryOptions options, SqlText select, OnExisting onExisting)
            implements Statement {
        public boolean orReplace() {
            return onExisting == OnExisting.REPLACE;
        }
    }

    /** CREATE FUNCTION or CREATE MODEL. {@code contentPosition} is that of a function's expression. */
    record CreateRoutine(
            Position position, RoutineDefinition definition, Position contentPosition, OnExisting onExisting)
            implements Statement {}

    /** DROP FUNCTION or DROP MODEL. */
    record DropRoutine(Position position, RoutineDefinition.Kind kind, String name, boolean ifExists)
            implements Statement {}

    /** ALTER QUERY ... RESUME: restarts the failed replicas of a query from their checkpoints. */
    record ResumeQuery(Position position, String name) implements Statement {}

    /** DROP QUERY. The record stays unless {@code purge} is set. */
    record DropQuery(Position position, String name, boolean ifExists, boolean purge) implements Statement {}

    /** DROP VIEW. */
    record DropView(Position position, String name, boolean ifExists) implements Statement {}

    /** DROP STREAM. */
    record DropStream(Position position, String name, String table, boolean ifExists) implements Statement {
        public AlterStream toClose() {
            return new AlterStream(position, name, table, StreamAction.CLOSE);
        }
    }

    /** DROP TABLE. */
    record DropTable(Position position, String name, boolean ifExists, boolean cascade, boolean purge)
            implements Statement {}

    /** EXPLAIN ANALYZE of an existing query. */
    record AnalyzeQuery(Position position, String name) implements Statement {}

    /** EXPLAIN of an existing query. */
    record ExplainQuery(Position position, String name) implements Statement {}

    /** EXPLAIN of a SELECT or of a CREATE QUERY. It creates nothing. */
    record ExplainSelect(Position position, QueryOptions options, SqlText select) implements Statement {}

    /** A SELECT that runs once, or DESCRIBE. */
    record Select(Position position, SqlText select) implements Statement {}

    /** SHOW. */
    record Show(Position position, ShowTarget target) implements Statement {}

    /** SHOW CREATE. */
    record ShowCreate(Position position, ObjectKind kind, String name) implements Statement {}

    /** What CREATE does if its name is in use. */
    enum OnExisting {
        FAIL,
        /** IF NOT EXISTS. */
        SKIP,
        /** OR REPLACE. */
        REPLACE
    }

    /** What SHOW CREATE describes. */
    enum ObjectKind {
        TABLE,
        VIEW,
        QUERY
    }

    /** What ALTER STREAM and ALTER SITE do. */
    enum StreamAction {
        PAUSE,
        RESUME,
        CLOSE,
        ABANDON_HOLES
    }

    /** What SHOW lists. */
    enum ShowTarget {
        QUERIES,
        TABLES,
        STREAMS,
        VIEWS,
        FUNCTIONS,
        MODELS
    }
}
