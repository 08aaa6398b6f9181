package org.australis.dataflow.input;

import java.util.BitSet;

/** Of the streams and the span that were looked up, exactly {@code streams} are lacking from the span's start up to {@code to}. */
record Gap(BitSet streams, long to) {}
