package org.australis.dataflow.input;

import org.australis.ingest.log.StreamSet;

/** Of the streams and the span that were looked up, exactly {@code streams} are lacking from the span's start up to {@code to}. */
record Gap(StreamSet streams, long to) {}
