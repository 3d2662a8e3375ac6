# Classes and credit

**The problem.** Six mechanisms guessed from the shape of traffic whether a checkpoint was on.
[docs/flow-control.md](../docs/flow-control.md) tells what has replaced them.
