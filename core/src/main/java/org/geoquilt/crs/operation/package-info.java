/**
 * What all coordinate operations are made of: the step of a pipeline, its parameters, and the
 * ellipsoid. A step moves a point in place, and marks one outside its domain as failed.
 */
package org.geoquilt.crs.operation;
