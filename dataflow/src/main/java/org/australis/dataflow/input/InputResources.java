package org.australis.dataflow.input;

import org.australis.core.time.TimeGrid;

/** What all tables of a node share. */
record InputResources(BufferMemory memory, TimeGrid stepGrid) {}
