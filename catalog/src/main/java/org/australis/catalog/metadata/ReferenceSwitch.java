package org.australis.catalog.metadata;

/** From the result time {@code from} up to the next switch, a version of a query joins the rows of one {@link ReferenceTableEntry#generation}. */
public record ReferenceSwitch(long from, long generation) {}
