package org.australis.dataflow.input;

/** What all tables of a node share. */
record InputResources(BufferMemory memory, RowDecoder decoder) {}
