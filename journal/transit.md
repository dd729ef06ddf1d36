# Where a task's transit goes

**Problem.** A wide query's task spent 4 to 5 ms in transit on 96 workers, and 24 to 40 ms on 400. We had blamed the burst in which a gateway sends 137 tasks. **Nothing was gained here;** this says why.

## Measured on 96 machines

These are from two gateways of f9f836b4, in two steady minutes of Peak.

| | |
|---|---|
| transit of a window's only task: p10, median, p90 | 1.8, 2.6, 5.1 ms |
| the median for a wide query's first eight tasks, and for its last eight | 2.6 and 3.0 ms |
| the time to send 32 tasks | 0.28 ms |
| a gateway's event loops | 0.17 of a core |
| its tunnel and other programs | 0.55 to 0.7 of a core |
| a worker's event loop; its tunnel and other programs | 0.02; 0.09 of a core |

So a task adds 14 µs to the transit of those behind it, which would be 2 ms for the last of 137. The rest of the median is the network's own 2 ms.
On 400 machines a window's only task took 24 ms too, so **the burst was a wrong guess.** A gateway there has four times the tasks and rows, for which its tunnel would need over two cores.
A full tunnel is the likely cause, but it was not measured there. Eight gateways of four cores, in place of four of eight, would halve each tunnel's load and test that.

## What was tried

| | result |
|---|---|
| Start a handler's thread only when its request has arrived. A third of the samples of workers' event loops lay in waking such threads. | A server on one core spent 171, 190 and 205 µs on a call before, and 187, 191 and 166 with it, by turns. It was dropped. |
| Let Linux give tasks longer slices, or the event loop shorter ones. | In a model in C of a tunnel, a loop and a busy task on one core, the mean round trip was 1.5 ms, and 1.5 and 1.4 with these. An idle core gave 0.9. One run each. |
| Run tasks at nice 5. | The same model gave 1.0 ms, with the same p99. Half a millisecond is not worth letting merges pass tasks. |
| Hold frames back, so that they share a packet. | Not built. A gateway sends to one worker about every 80 ms. |
| Send a query through a tree of workers. | Not built. It adds a round trip, and moves the packets to the workers' only cores. |
