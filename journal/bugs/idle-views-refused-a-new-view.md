# Other partitions' unused views refused a new view for good

Found by the independent test of overload, by a model.

**How it showed.** The node's only subscribed list, of 16 MB, was refused while closed views held 52 of 64 MB.

**Cause.** A partition counted the others' views without subscribers as used, and could evict only its own.

**Fix.** Only subscribed views count against a subscribed view. Views without subscribers share what those leave, so
the other partitions evict theirs in their next step.

**Cost.** The node can exceed its budget by the new views for up to a second.

**Test.** `idle_views_of_other_partitions_refuse_view.py`.
