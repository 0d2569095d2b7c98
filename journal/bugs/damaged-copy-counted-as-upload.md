# A truncated or damaged copy on the server counted as the upload

**Found by** an independent test, by a model.

**How it showed.** With an empty object under its name, a file was `stored` at once, and no device could repair it.

**Cause.** An offer was answered by the existence of the name.

**Fix.** The node compares the stored size and each chunk with the offered outline, and lets the device send what differs. It
overwrites only with verified chunks, so a false outline destroys nothing. It also reads an object's size after writing it.

**Cost.** Each accepted write that names a file which both sides have makes the node read that file once.

**Test.** `truncated_object_counts_as_upload.py`, `a_write_of_a_device_that_has_the_file_repairs_the_damaged_copy_of_the_server`.
