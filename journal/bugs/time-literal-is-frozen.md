# `'now'` in a mutation is frozen

**Found by** the independent test of pushes, by a model.

**How it showed.** Writes stored the time at which their connection first ran the mutation.

**Cause.** PostgreSQL converts the literal when it parses the statement, which PL/pgSQL does once per session.

**Fix.** A mutation with `now`, `today`, `tomorrow` or `yesterday` in a literal is exclusive and is parsed for each write.
A refusal would have left deployed definitions wrong.

**Cost.** Such a mutation is slower, also if the literal is only text.

**Test.** The script `frozen_now_literal`.
