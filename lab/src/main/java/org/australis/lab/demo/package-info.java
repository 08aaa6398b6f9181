/** A narrated, small run of the Sky Watch {@code region-split} scenario. */
package org.australis.lab.demo;
