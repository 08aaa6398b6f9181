/** The static description of a cluster. */
package org.australis.core.config;
