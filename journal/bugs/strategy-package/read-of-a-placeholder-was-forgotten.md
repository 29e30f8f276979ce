# The read of a placeholder was forgotten, or reported late

**Found by** the tester of the snapshots, a model.

**Symptom.** A callback reads an omitted file, gets null bytes, and continues with a default. It never halted if it then deleted or replaced the file,
or if its process restarted from a later checkpoint. Otherwise it traded on the default until `on_stop`.

**Cause.** The evidence is the placeholder's access time, which ended with its name and with its process's directory.

**Fix.** Each placeholder has a second hard link. A process that has read one saves no checkpoint, so its successor repeats the read. The check also runs
at event 256, each higher power of two and each multiple of 2^20. Halting in `on_save` was rejected, because `replay` has no checkpoints and would halt at another event.
A check after every callback would cost two system calls for each of up to 1,200 placeholders.

**Test.** `test_checkpoint_does_not_hide_the_read_of_an_omitted_file`, `test_read_of_an_omitted_file_halts_every_path_soon`, and the `unlink` case of
`test_read_of_an_omitted_neighbour_names_the_line_to_add`. Each failed before.
