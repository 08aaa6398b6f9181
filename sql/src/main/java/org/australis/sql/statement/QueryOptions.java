package org.australis.sql.statement;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.FallbackMode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.UpsertLog;
import org.australis.sql.syntax.Position;
import org.australis.sql.time.DefaultKeyAnalysis;

/**
 * The options of CREATE QUERY, with the defaults applied.
 *
 * @param regions the regions that each get a whole chain, or empty if the cluster chooses
 * @param boundary the exact boundary of a replacement, or empty if the statement chooses it
 * @param keyTerms the text of each {@link KeyTerm}; empty for the default key
 * @param retentionNanos {@code Timestamps.END} if unlimited
 * @param keyPosition the position of the {@code key} option's value
 * @param declaredOptions the text of each given option by lower-case name
 */
public record QueryOptions(
        long maxDelayNanos,
        int replicaCount,
        List<String> regions,
        PlannerOptions plannerOptions,
        StartOption start,
        OptionalLong boundary,
        List<String> keyTerms,
        long retentionNanos,
        FallbackMode fallback,
        Position keyPosition,
        Map<String, String> declaredOptions) {
    /** Returns the indexes of the key columns in the result of {@code plan}. A materialized view has its own. */
    public List<Integer> resolveKeyColumns(QueryPlan plan) {
        UpsertLog log = plan.upsertLog();
        if (log != null) {
            return log.keyColumns();
        }
        return keyTerms.isEmpty() ? DefaultKeyAnalysis.deriveKeyColumns(plan) : resolveKeyColumns(plan.schema());
    }

    /** Returns the indexes of the columns that the option key names. */
    public List<Integer> resolveKeyColumns(Schema schema) {
        if (keyTerms.isEmpty()) {
            return IntStream.range(0, schema.size()).boxed().toList();
        }
        return parseKeyTerms(schema).stream()
                .flatMap(term -> term.columns().stream())
                .distinct()
                .toList();
    }

    /** Returns the tolerances of the key. Those of timestamps come first, since subscribers index alerts by the first. */
    public List<KeyTolerance> resolveKeyTolerances(Schema schema) {
        return parseKeyTerms(schema).stream()
                .flatMap(term -> Stream.ofNullable(term.tolerance()))
                .sorted(Comparator.comparing(tolerance ->
                        schema.getType(tolerance.columns().getFirst()).kind() != DataType.Kind.TIMESTAMP))
                .toList();
    }

    private List<KeyTerm> parseKeyTerms(Schema schema) {
        List<KeyTerm> terms = keyPosition.locateErrors(() -> keyTerms.stream()
                .map(text -> KeyTerm.parseTerm(text, schema))
                .distinct()
                .toList());
        Set<Integer> seenColumns = new HashSet<>();
        for (KeyTerm term : terms) {
            for (int column : term.columns()) {
                if (!seenColumns.add(column)) {
                    throw keyPosition.createError("option key names the column '"
                            + schema.getField(column).name() + "' twice");
                }
            }
        }
        return terms;
    }
}
