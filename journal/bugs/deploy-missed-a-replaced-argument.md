# A deployment missed an argument that the server's value replaced

Found by the independent test of the operator's tools, by a model, as a lead.

**How it showed.** Changing `SET at = :at` to `SET at = now()` asked for no decision, and `--retire-old` retired nothing.
Any device could go on choosing the time.

**Cause.** A value that only the server computes counted as an argument, so both versions wrote an argument to that column.

**Fix.** The text of each assigned expression with an argument or `excluded` is compared too, as a query's selected
expressions are. That also finds a new bound, as in `least(:amount, 100)`. The arguments' names do not count.

**Cost.** A harmless change of such an expression also asks for `--keep-old`.

**Tests.** `deploy_misses_argument_replaced_by_server_value.py`.
