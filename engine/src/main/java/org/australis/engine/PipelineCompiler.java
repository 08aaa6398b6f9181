package org.australis.engine;

import org.australis.engine.plan.PlanNode;

/** Compiles the plan of a fragment. */
@SuppressWarnings("DoNotCallSuggester")
public final class PipelineCompiler {
    private PipelineCompiler() {}

    public static PipelineFactory compile(PlanNode root, PipelineOptions options) {
        throw new UnsupportedOperationException("cannot compile " + root + " with " + options);
    }
}
