# The ahead-of-time cache
