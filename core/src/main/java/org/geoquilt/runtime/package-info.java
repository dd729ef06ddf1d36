/**
 * What a long computation owes to the rest of the node: to give way or stop when asked, and to
 * leave room on the heap. Neither needs to know the query.
 */
package org.geoquilt.runtime;
