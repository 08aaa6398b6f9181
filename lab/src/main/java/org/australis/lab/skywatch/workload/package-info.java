/** The tables, streams and 200 queries of the Sky Watch benchmark. */
package org.australis.lab.skywatch.workload;
