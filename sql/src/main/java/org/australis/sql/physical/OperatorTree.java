package org.australis.sql.physical;

import java.util.List;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.UpsertLog;
import org.australis.sql.time.TimeAnalysis;
import org.jspecify.annotations.Nullable;

/**
 * A whole query as one tree of operators.
 *
 * @param tables the stream table that each input port reads
 */
public record OperatorTree(
        PlanNode root,
        List<TableDefinition> tables,
        List<String> referenceTables,
        TimeAnalysis times,
        @Nullable UpsertLog upsertLog) {}
