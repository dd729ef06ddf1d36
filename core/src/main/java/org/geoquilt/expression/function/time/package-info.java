/** Functions of dates, times and intervals, and {@code to_char}. The time zone is always UTC. */
package org.geoquilt.expression.function.time;
