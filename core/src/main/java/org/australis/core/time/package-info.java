/** Event time: int64 nanoseconds since the Unix epoch, in UTC. */
package org.australis.core.time;
