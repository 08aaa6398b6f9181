package org.australis.engine;

import org.australis.core.wire.WireReader;

/** A compiled plan. Its pipelines share generated code and reference table indexes, and may run concurrently. */
public interface PipelineFactory {
    /** Creates a pipeline with empty state. Its first input may be at any time. */
    Pipeline create();

    Pipeline restore(WireReader checkpoint);
}
