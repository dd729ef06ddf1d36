/** Chooses the replica that reads each key of a query. No key is given to two workers. */
package org.geoquilt.tiling.routing;
