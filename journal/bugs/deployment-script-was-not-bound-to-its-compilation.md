# A deployment script was not bound to its compilation

An independent test, by a model, found it. A script of `--print-sql` bound another schema's function, recorded a later collation as the
compiled one, and left a later catalog's wider query served.

**Cause.** It read the `search_path` and the schema when it ran, and made its decisions when it was printed.

**Fix.** It sets the path, and fails if its tables' columns or policies or the other catalogs have changed. Two concurrent `muster deploy`
commands still decide without seeing each other.

**Cost.** A script must be printed again after such a change.

**Tests.** `deployment_script_*.py`.
