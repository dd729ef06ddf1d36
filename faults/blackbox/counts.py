"""What a run did, in figures."""

import collections

from .queries import LARGE, SPILLING
from .sickness import delays
from .wire import ALREADY_COMMITTED, UNDECIDED


def counts(verdict):
    events = verdict.events

    def tally(values):
        return dict(collections.Counter(values).most_common())

    def outcomes(kind):
        return tally(event["error"][0] if event["error"] else "ok" for event in events[kind])

    committed = [verdict.loads[number] for number in verdict.order]
    calls = [event for event in events["administer"] if event["sql"].startswith("CALL")]
    return {
        "seed": verdict.world.seed,
        "seconds": round(verdict.horizon),
        "faults": len(events["fault"]),
        "by kind": tally(event["name"] for event in events["fault"]),
        "by role": tally(event["node"].split("-")[0] for event in events["fault"]),
        "episodes": tally(event["name"] for event in events["episode"]),
        "skipped": tally(event["why"] for event in events["skipped"]),
        "answers checked": len(verdict.answers),
        "of them Atlas's": sum(query["names"][0].startswith("atlas") for query in verdict.answers),
        "of them through the console": sum(query.get("door") == "Console" for query in verdict.answers),
        "of them spilled": sum(query["names"][0] in SPILLING for query in verdict.answers),
        "of them on the large table": sum(query["names"][0] in LARGE for query in verdict.answers),
        "of them questions that PostGIS answered": sum("question" in query["names"][0] for query in verdict.answers),
        "of them streamed, in shards or saved": tally(
            query["door"] for query in verdict.answers if query.get("door") in ("cursor", "shards", "saved")
        ),
        "queries": outcomes("query"),
        "loads committed": len(verdict.order),
        "of them from many writers": sum(load.writers + load.machines > 0 for load in committed),
        "of them from files": sum(load.files > 0 for load in committed),
        "of them ALTER TABLE": sum(bool(load.alters) for load in committed),
        "refreshes of a view": outcomes("refresh"),
        "writes of a query's rows": outcomes("save"),
        "reads between them": outcomes("saved"),
        "increments": outcomes("increment"),
        "transfers": outcomes("transfer"),
        "transactions around a duplicate key": outcomes("registration"),
        "draws from a sequence": outcomes("draw"),
        "reads of the past": outcomes("recollection"),
        "looks of a watcher": outcomes("look"),
        "shares": outcomes("share"),
        "reservations": outcomes("reservation"),
        "entries without a label": outcomes("entry"),
        "claims of a key": outcomes("claim"),
        "changes of users": outcomes("grant"),
        "tries of a right": outcomes("probe"),
        "backups": tally("restored" if event["answered"] else "failed" for event in events["backup"]),
        "restored chains, by their length": tally(event.get("links", 1) for event in events["backup"] if event["answered"]),
        "load attempts": outcomes("load"),
        "of them answered with 23G01": sum(event["result"] == ALREADY_COMMITTED for event in events["load"]),
        "committed, with an attempt in doubt": sum(
            any(attempt["error"] and attempt["error"][0] in UNDECIDED for attempt in verdict.attempts[number])
            for number in verdict.order
        ),
        "moves done": tally(call["sql"][12:].split("(")[0] for call in calls if not call["error"]),
        "tiles seen to move": sum(event["moved"] for event in events["layout"]),
        "tiles seen to split or merge": sum(event["new"] for event in events["layout"]),
        "outages by replicas alive": tally(event["alive"] for event in events["outage"]),
        "uses of a shared label": outcomes("use"),
        "workers that served with foreign files": tally(event["serves"] for event in events["foreign"]),
        "bits flipped in scratch files, by directory": [event.get("flips") for event in events["rot"]],
        "MiB of the large table": [event["mib"] for event in events["pools"]],
        **{f"slowest seconds with {name} ({k})": slowest for k, (name, slowest) in enumerate(delays(events), 1)},
        "longest stall without one node": round(max((e["seconds"] for e in events["progress"]), default=0)),
        "longest healing": round(max((event["seconds"] for event in events["healed"]), default=0)),
        "nodes that exited by themselves": len(events["exited"]),
        "violations": tally(violation["promise"] for violation in verdict.violations),
    }
