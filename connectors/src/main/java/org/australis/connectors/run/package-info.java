/** Runs the queries of a script on files, in one process. */
package org.australis.connectors.run;
