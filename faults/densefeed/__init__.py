"""A dense feed under faults. See `faults/feed`."""
