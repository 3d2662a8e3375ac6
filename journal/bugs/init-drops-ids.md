# A slip in the cluster file gave servers new ids

Rank 2. Breaks P69. Fixed.

**How it showed.** After a mistyped list of hosts was mended, six servers refused their own disks.

**Cause.** `shoal init` dropped the id of every name that the file lacked. It also replaced a key that had no register beside it.

**Fix.** A name keeps its id. A folder that has keys and no register is refused.

**Test.** `a_second_run_keeps_keys_and_ids_and_never_reuses_one` and `a_key_that_has_lost_its_register_is_not_replaced`.

**Cost.** To give a forgotten server's name to a new one, the operator deletes its line from the register.
