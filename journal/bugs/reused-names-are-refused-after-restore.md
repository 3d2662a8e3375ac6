# After a restore, a server whose name was reused was refused

Rank 3. Breaks P153, P157 and P159. Fixed for object servers.

**How it showed.** An independent tester of the operator's tools (a model) removed three object servers after a backup, and made new ones under their names. After the restore `status` called the three down, though they ran. The repair with `--without` wrote off 11 and 15 of 20 unchanged files.

**Cause.** The restored map gives each name to the old id, and the managers refuse a second id for a name.

**Fix.** Between a restore and `shoal resume-collection`, an object server may take the name of one that is down. That one is then called `NAME.idN`, and is still admitted if it returns. A metadata server holds nothing after a restore, so it is still refused, and can be given another name.

**Test.** `a_server_that_has_reused_a_name_since_the_backup_is_admitted_after_the_restore`.

**Cost.** None.
