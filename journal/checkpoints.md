# Checkpoints are woven in

**Problem.** Some twenty checkpoints stood where somebody had found a slow function. Any other kept its core for minutes after its timeout.
