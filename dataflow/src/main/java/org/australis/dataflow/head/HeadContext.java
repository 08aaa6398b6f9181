package org.australis.dataflow.head;

import org.australis.core.io.Environment;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.lane.StepResources;

/** What the heads of one node share. */
record HeadContext(Environment environment, StepResources resources, HeadTicker ticker, InputProvider input) {}
