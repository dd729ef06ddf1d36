/**
 * Map projections, from longitude and latitude to the plane and back. {@link MapProjection} lists
 * them by PROJ's names, and a new one needs a line there.
 */
package org.geoquilt.crs.projection;
