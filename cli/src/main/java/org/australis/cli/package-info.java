/** Commands and the distribution. */
package org.australis.cli;
