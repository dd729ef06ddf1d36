# Peak under faults

The questions, the machines and the tables of each run are in [where the time goes](where-the-time-goes.md#faults-on-96-workers). This entry says how the client meets a fault.

**The problem.** In the first run with gateways in the zones, the client kept its connections to a gateway that was cut off. Those requests waited 58 s, until TCP sent them again, and 152 others failed with a lost connection or 58000.
That measures the client, since no server can answer through a cut.

| option | verdict |
|---|---|
| Leave the gateways outside the zones, as earlier runs did | No run then loses the committer. |
| Put a real load balancer in front | It would break the connections, but the client would still have to send its requests again. It is also one more machine whose host can stall. |
| Let the client do both | Chosen, as `--fail-over`. |

The client sends each gateway an empty query four times a second. After 1.5 s of silence it breaks its connections there, which is the patience that the check of stalls has with `/ready`.
A request that loses its connection, or gets 57P01 or 58000, goes to the next gateway, and a write keeps its label. Its wait counts from when it was due, and its errors are still listed.

It is off by default, since Peak counts every error as a miss, and a run without faults should have none. Clients do not go back to a gateway that returns.

## An independent check

It read the client, and planted faults in `PeakTest`. A wait includes its failed attempts, and a write that is stored again or wrongly called stored is found. Two things were mended, and their tests failed before.

- **A refused write that was stored went unnoticed.** 58000 promises that nothing is stored, but the second attempt's 23G01 was taken for a success. That now counts as a phantom, unless some attempt's outcome was unknown. A correction must then also change exactly one row.
- **The summary line hid the errors,** with `failed=0` as after a faultless run. It now has `sent_again`, and a run meets Peak only if that is 0 too.

Earlier runs with `--fail-over` could not have seen such a phantom. They could see lost, doubled and torn writes.

**One thing still flatters.** Since no client goes back, a gateway that returns gets no traffic, and the figures for a healed cut or a restarted zone leave out its cold start. No test covers the probe of a silent gateway.
