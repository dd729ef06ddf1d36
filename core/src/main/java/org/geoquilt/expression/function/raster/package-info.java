/**
 * The functions of rasters, with the answers of PostGIS 3.3 on GDAL 3.6, oddities included. They
 * read only the pixels that they need, and a clipped raster is built only if somebody wants its
 * bytes. See journal/rasters.md.
 */
package org.geoquilt.expression.function.raster;
