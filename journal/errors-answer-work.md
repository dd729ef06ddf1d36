# An error answers only work

**The problem.** Three bugs had one shape: a driver sends something after its `COMMIT`, inside the same call, and raises that message's error as the failure of a stored change.
Each mend exempted the message that had been seen: the Sync before `ReadyForQuery`, then the statements of asyncpg's reset. The [fourth report](bugs/cut-off-gateway-reports-a-commit-as-failed.md) was a second Sync.
The server cannot see where a driver's call ends, so it needs a rule that does not depend on that.

| rule | verdict |
|---|---|
| After a commit, turn the next error of any kind into a lost connection | An `INSERT` followed by a query that times out would lose its connection |
| After a commit, do so only for the gateway's refusals | A feed's next `INSERT` would be "unknown", where 57P01 and 58000 now say that it did not run |
| After a commit, serve resets, until the next other statement | My first design. PgBouncer sends the reset through *another* connection, which has seen no commit |
| Shield the connection for some seconds | A paused client outlasts any time |
| **Refuse only work, on any connection** | Chosen |

**The rule** (`TransactionGate`). A message is *work* unless it is a Sync, Flush or Close, or holds only `Housekeeping`: the statements by which pools reset a connection.

- Only work passes the gateway's door, waits for a core, or runs under a timeout.
- From a commit that stored something, or from any message that is no work, until the next work, the connection reports only mistakes of the text (such as 26000) and 08007.
  For any other error it sends the same code as a *warning* and closes, as PostgreSQL does at an immediate shutdown. That covers errors that come unasked: a stop, a termination, a lost login and an idle timeout.
- A stopping gateway leaves a connection one second after its last work, so most drivers finish their call and report success.

**What is not housekeeping.** A lone `BEGIN` and a `SET` with a value, other than of `search_path` or the transaction's modes. pgJDBC's login sends such a `SET`, and its refusal is what sends that driver to the next gateway.
PgBouncer replays `application_name` in the same way. It drops the connection when that fails, so its client gets a lost connection, which is true.

**Cost.** A stop takes up to a second longer. A client that has written and then idles learns of a stop or a timeout by a warning and a lost connection, and no longer by a fatal error.
The first message of a transaction is parsed twice if it has at most 1 KiB; that was not measured.

**What it does not cover.** A reset that the application writes itself, with statements of work. And behind a pooler, a connection whose last transaction only read still gets the fatal 57P01 unasked, once it has idled for a second.
If the pooler hands that very connection to a reset while the error is on its way, the error reaches that client. No test has shown it.
