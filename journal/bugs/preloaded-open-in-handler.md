# A thread's first preloaded call deadlocked in a signal handler

Rank 2. Breaks P58. Fixed.

**How it showed.** A handler that had interrupted `malloc` called `open`, and hung in 10 of 12 runs.

**Cause.** The destructor of the thread's links was registered with `calloc`. `dlsym` ran on first use, and a `fork` held the
library's heap with signals open.

**Fix.** The key for the destructor is made, and every hidden function looked up, when the library is loaded. A call during a
`fork`, on an alternate signal stack or in a child of `vfork` goes to the kernel. That also ends the two descriptors that each
such child leaked in its parent.

**Test.** `a_call_from_a_handler_or_a_child_of_vfork_leaves_the_programs_heap_stack_and_descriptors_alone`.

**Cost.** Two more system calls for each replaced call.
