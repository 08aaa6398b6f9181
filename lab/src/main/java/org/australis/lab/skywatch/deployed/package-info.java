/** Drives a local cluster with Sky Watch traffic, injects a scenario's faults, and records what happens. */
package org.australis.lab.skywatch.deployed;
