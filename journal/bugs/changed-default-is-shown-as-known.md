# A pending insert shows a default that a migration has changed

**Found by** reading. A catalog has each constant default as a literal, and the device shows it like an argument.

**Open.** An offline device gets the same messages with and without the migration, so it cannot know the value. It could only mark every default as predicted.
I did not build that. A predicted value removes no row and displaces none, so every list that filters or sorts by a column such as `status DEFAULT 'open'` would
await confirmation after each insert, and a composed query would admit that row whatever its filter. The stored row is PostgreSQL's in either case.

**Test.** `changed_default_is_shown_as_known.py` is expected to fail.
