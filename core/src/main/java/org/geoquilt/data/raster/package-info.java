/**
 * The type {@code raster}: a grid of pixels with a place. A value is PostGIS's well-known binary in
 * little-endian order, which was checked when it came in, and the classes here read it where it
 * lies.
 */
package org.geoquilt.data.raster;
