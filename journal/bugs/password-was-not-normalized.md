# A password that SASLprep changes failed on the replication connection

Found by the independent test of the database, by a model.

**How it showed.** psql accepted a password with `²` or `µ`, and the node never became ready.

**Cause.** The replication library does not apply SASLprep.

**Fix.** The node tries the normalized password first, and then the original, which `md5` and `password` need.

**Cost.** One failed login per connection for such a password without SCRAM.

**Test.** `normalized_password.py`.
