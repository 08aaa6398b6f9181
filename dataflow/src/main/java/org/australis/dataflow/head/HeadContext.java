package org.australis.dataflow.head;

import org.australis.core.io.Environment;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.step.LoopBudget;
import org.australis.dataflow.step.StepResources;

/** What the heads of one node share, and the {@code ticker} of one of them. */
record HeadContext(
        Environment environment,
        StepResources resources,
        HeadTicker ticker,
        LoopBudget loopBudget,
        BacklogAdmission admission,
        InputProvider input) {
    HeadContext(Environment environment, StepResources resources, InputProvider input) {
        this(
                environment,
                resources,
                new HeadTicker(environment),
                new LoopBudget(environment),
                new BacklogAdmission(environment, resources.memory()),
                input);
    }

    HeadContext withInput(InputProvider otherInput) {
        return new HeadContext(environment, resources, ticker, loopBudget, admission, otherInput);
    }

    /** Returns the context of another head. */
    HeadContext withNewTicker() {
        return new HeadContext(environment, resources, ticker.createSibling(environment), loopBudget, admission, input);
    }
}
