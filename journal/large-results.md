# Points in large results

**Problem.** On 400 machines `species_records` returns up to 550,000 rows with a point each. Decoding, sorting and printing them took about a quarter of the gateways' samples.
Each point became three objects on its worker, then bytes, and three objects again. The gateway then read those in sorted order, which is random in memory.

**Decision.** Plain points of one SRID travel as two columns of coordinates. The sort and the printer keep them so, and objects are made only if some operator asks.
A batch with long runs of one point is still sent as a dictionary.

Six workers returned 211,731 sorted rows. Each figure is the mean of 30 queries, on a machine with a load of about 80 on 32 cores. The builds did not run by turns.

| | ms of the gateway's CPU | ms in all tasks |
|---|---|---|
| objects | 162, 168, 179 | 88, 88, 90 |
| coordinates | 137, 127, 135, 144 | 100, 92, 95, 96 |
| also eight digits at once, by multiplying within a word | 164, 160, 152, 148 | 73, 72, 74, 71 |

The workers were not restarted for the last row, so its lower figures show only that they had warmed up.

**Wrong guesses.** I expected to halve the gateway's time, and gained a fifth. Printing integers then showed as 17% of the profile, so I printed eight digits at once.
The same samples moved to the method's first instruction, and nothing was gained, so that was not kept. They are probably a wait for memory.

What is left is spread thinly, at about 0.6 µs a row on that machine. The next step would be to sort and print on the workers and only merge at the gateway, which moves the work to the scarcer cores.
