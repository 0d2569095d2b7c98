# An open web client closed when it had to start a worker offline

Found by the independent test of the clients, by a model.

**How it showed.** After a resume or the end of the leading tab, `mutate` failed with `worker_failed` and every list was
`error`.

**Cause.** The worker's script and the module were fetched at every acquisition of the lock.

**Fix.** Every tab compiles the module in `Client.open` and keeps it. The build embeds the worker's script as a string,
from which workers start by a `blob:` URL.

**Rejected.** Keeping the worker over a freeze: it may be frozen before it closes its files. A spare worker lasts for
one freeze only.

**Cost.** A Content-Security-Policy must allow `worker-src blob:`, and a tab that does not lead also loads the module.

**Tests.** `web_client_closes_on_resume_without_network.py`; `a tab starts any number of workers without a network`.
