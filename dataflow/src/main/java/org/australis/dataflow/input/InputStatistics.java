package org.australis.dataflow.input;

/** The encoded rows that a node has received from ingest members since its start, and those that it holds in memory and on disk. */
public record InputStatistics(long pushedBytes, long fetchedBytes, long bufferedBytes, long spilledBytes) {}
