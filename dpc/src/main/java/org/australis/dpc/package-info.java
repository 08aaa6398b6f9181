/** SUnion, lanes and revision. */
package org.australis.dpc;
