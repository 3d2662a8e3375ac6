# Classes and credit

**The problem.** Six mechanisms guessed from the shape of traffic whether a checkpoint was on.
[docs/design/flow-control.md](../docs/design/flow-control.md) tells what has replaced them.
