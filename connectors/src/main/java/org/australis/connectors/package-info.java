/** File formats and single-process execution on files. */
package org.australis.connectors;
