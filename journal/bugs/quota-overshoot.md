# An account can pass its quota by a silent client's deleted files

Rank 4. Given up; P55 states it as a limit. The developer of [the cure for a stall](paused-bystander-stalls-a-quota.md) (a model) listed it as that cure's cost.

**How it shows.** A paused client has deleted files open. After 1.5 s their room is given back, and the user fills it. When the client wakes, the files count again, and the account is over its limit by as much. It takes nothing new until it is below.

**Why it stays.** A shard cannot tell a silent client that has a file open from one that has only read it. It can wait, which lets any paused reader stall a checkpoint for 30 s and breaks P16. It can refuse the write, which fails jobs that are within their quota. It can destroy the files, which loses data. Or it can let the account go over, for as long as those files stay open.
To have each client report a close before it returns would spare only the readers. One paused holder would still stall or fail the job.

**Test.** `a_file_that_was_refunded_while_its_holder_was_silent_is_kept_and_counts_again_when_reported` stages it, and asserts the chosen behaviour. Expected to fail: `a_silent_holder_of_a_deleted_file_takes_no_account_over_its_limit`.
