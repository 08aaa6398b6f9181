package org.australis.simulation.random;

/** A fault that has started, and the action that ends it. */
public record Fault(String description, Runnable repair) {}
