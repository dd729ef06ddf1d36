"""The check of every numbered promise: its runs, the judge of deadlocks, and the verdicts. `faults/every-promise` is its command."""
