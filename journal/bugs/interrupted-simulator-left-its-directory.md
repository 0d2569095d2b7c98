# An interrupted simulator left its data directory

Found by a model, in the leftovers of interrupted runs on several machines.

**Cause.** By reading: on an interrupt, the directory was removed once, while the device processes were still ending and
adding files. The failure was ignored, and the shell that cleans up after a crash was dismissed.

**Fix.** The removal is repeated while it finds new files, for up to two minutes.

**Cost.** An interrupt can take two minutes to end the simulator.

**Test.** `directory_is_removed_while_files_are_still_being_added`. The run on several machines was not repeated.
