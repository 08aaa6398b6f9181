package org.australis.catalog.metadata;

/** The token with the role query that has created a query, and the limits that its grant had when it created this version. */
public record QueryOwner(String name, double maxCores, long maxMemoryBytes) {}
