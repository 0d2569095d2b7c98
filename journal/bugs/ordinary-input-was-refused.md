# Hosted databases, dumps and key files were refused

| Refusal | Cause | Fix |
|---|---|---|
| The grants on Supabase and Neon | The administrator may grant only `pg_monitor` | A `DO` block falls back when it is applied. Deciding when it is printed fails if another role prints it. |
| Every command on Aurora | Two WAL functions raise 0A000 | An unknown replay position counts as a recovery, which only puts more writes in doubt. Not run on Aurora. |
| `sslmode=verify-ca` | The library ignores `NotValidForName`, and rustls now returns `NotValidForNameContext` | A verifier of our own. The replication client takes no open connection, so it goes through a private Unix socket. |
| A schema-only dump | An empty `muster.migrations` meant that there is no schema | `uninstall` removes it. `deploy` must not: a restore that is still loading looks the same. |
| Key files | Byte order marks, padding, `Ed25519`, no `kid` | `encoding_rs`, and one spelling before parsing |

For `verify-ca`, retrying with a name from the certificate would need no socket, but Cloud SQL's older certificates have none. A
replication client of our own would delete `route_replication`.

## Open

- `pg_upgrade` refuses a slot with unconsumed WAL. A node could acknowledge everything when the server shuts down, but it
  would then rebuild its views after each ordinary restart, and a killed node's slot would remain.
- The binder keeps forged and copied offers out of the register of early data, but anyone can get a ticket. An entry could be
  dropped when its connection ends without a valid token. That needs a handle from the gate to the session.
