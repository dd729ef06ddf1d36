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
