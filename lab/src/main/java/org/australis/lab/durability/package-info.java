/**
 * {@code australis bench durability}: a load that records what was confirmed, and a check of the query's record against
 * that. It injects no faults itself, so any tool can cut the power of the cluster or the source in between.
 */
package org.australis.lab.durability;
