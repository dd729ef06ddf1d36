# The first seconds after a bulk load

**Problem.** On 96 machines Peak met its targets once warm, but its first 35 s had waits of up to 15 s, though the workers had been idle for 71 s since the load.
A worker's log shows about 120 copies of rims in the first 25 s, with 20 MB in all. Each step replaced a rim's segments, and so its join indexes and the rollups that read it.
