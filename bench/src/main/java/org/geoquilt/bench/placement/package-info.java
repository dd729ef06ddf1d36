/** Runs the controller's placement on a sample of Atlas, beside simpler ones. No cluster runs. */
package org.geoquilt.bench.placement;
