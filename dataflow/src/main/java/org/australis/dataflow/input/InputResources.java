package org.australis.dataflow.input;

import java.util.function.Function;
import org.australis.core.time.TimeGrid;
import org.jspecify.annotations.Nullable;

/**
 * What a table's input gets from its node.
 *
 * @param isolatedReaderFactory opens a reader whose fetches have only its own selection and streams. It is null for such readers.
 */
record InputResources(
        BufferMemory memory, TimeGrid stepGrid, @Nullable Function<ScanScope, ScanReader> isolatedReaderFactory) {}
