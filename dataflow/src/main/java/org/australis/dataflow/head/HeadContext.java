package org.australis.dataflow.head;

import org.australis.core.io.Environment;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.step.StepResources;

/** What the heads of one node share. */
record HeadContext(
        Environment environment,
        StepResources resources,
        HeadTicker ticker,
        BacklogAdmission admission,
        InputProvider input) {
    HeadContext(Environment environment, StepResources resources, InputProvider input) {
        this(
                environment,
                resources,
                new HeadTicker(environment),
                new BacklogAdmission(environment, resources.memory()),
                input);
    }
}
