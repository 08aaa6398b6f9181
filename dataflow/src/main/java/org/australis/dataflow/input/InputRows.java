package org.australis.dataflow.input;

import java.util.List;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;

/**
 * The result of {@link ScanReader#read}, for a span that ends at {@code to}. It keeps its encoded rows in memory, so hold it for
 * one step only.
 *
 * @param rowCount an estimate, which is 0 only if there are no rows
 * @param batches returns non-empty batches in the table's schema, in any order. Any thread may call it. Other queries share the
 *     batches, and columns that the scan does not read may hold placeholders.
 */
public record InputRows(long to, long rowCount, Supplier<List<Batch>> batches, Provenance provenance) {}
