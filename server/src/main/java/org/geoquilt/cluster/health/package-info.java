/**
 * Which workers a node should send tasks to: who is alive, who is suspect and who is behind. Also
 * what a worker says of where its time goes.
 *
 * <p>Each node judges for itself, against the median worker. All of it is advice: a wrong judgement
 * costs time, and never changes an answer.
 */
package org.geoquilt.cluster.health;
