# The project's own checks, at 83e82ec5

**A record, and no decision.** It is of an earlier release.

That commit has the last change to the product in release 0.3. Only tests and documents have changed since. [reliability.md](reliability.md) has the independent check, which failed once on this code.

All ran side by side on one machine of 32 cores with Linux 7.3, mostly at load averages of 60 to 200.

| check | result |
|---|---|
| `make test` | It passed twice in a row, with 1,333 tests. All cores were busy with other work. |
| `make demo` and `make test` in a fresh clone | Both passed. That is the second run above. |
| The simulator | All 10,008 new seeds passed: 834 of each of the twelve families, from its 50,000th. |
| `make test-kernel`, on Linux 6.1 | All 86 passed, at 741cdd87. The emulators had a raised priority. |
| [An hour's soak](../soak.md) | It was level within its limits, with 228 rounds and 124 faults, and left nothing. The spared metadata server's memory still rose: 557, 675 and 708 MiB by thirds. The load fell near the end, so its latencies show little. |

## Earlier runs, and those that failed

- **`make test-kernel` failed one of 86 at f608ce3a,** where the emulators had no priority at loads of up to about 170. In `threads_and_mounts_that_share_a_file_read_what_was_written` one walk of a tree stalled for 73 s, where 60 are allowed. No answer was wrong.
  The test took 1,006 s, and 352 in the run above. So starvation is likely, but it is not proven. At 816c2366 two tests could not form their clusters at a load of about 200, and the run was stopped. At aac2ef4e all 77 passed.
- **`make test` failed eight tests at 8b27bc89,** and was stopped. Seven met `ENOSPC`, as other work had filled the host's disk. One got `EDQUOT` for the room of a file that it had just closed and removed.
  Another test's child can hold such a file open, which gives that in 16 tries of 16, against none in 600 without. The test now keeps its descriptors to itself.
- The soak was level at ba843cad too, with 206 rounds and 124 faults. [10,008 other seeds](../seeds-at-b33fa286.md) passed at b33fa286.
- `histories_of_preloaded_and_plain_processes_together_are_linearizable` passed 50 times in a row beside other load at 038d4f01.
- `shoal-check` broke no promise in 11 scenarios at ba843cad. There the slowest close of `recovery-storm` took 4.26, 4.31 and 4.07 s on the idle machine, where 5 are allowed. Since then only its short forms in `make test` have run.
