/**
 * Which workers a node should send tasks to: who is alive, who is suspect and who lags.
 *
 * <p>Each node judges for itself, against the median worker. All of it is advice: a wrong judgement
 * costs time, and never changes an answer.
 */
package org.geoquilt.cluster.health;
