/** A simulated clock, network and disk on one thread. */
package org.australis.testkit;
