# Re-executed queries

## The sample

`testing/reproducers/applications` has 100 definitions over four schemas, written by a model before any of this work, in the styles of ActiveRecord,
Prisma and Drizzle, Django, and PostgREST with row-level security. Each application has one `access.conf`, and no definition has an
annotation. `muster check` accepted **39**: 27 of 84 queries and 12 of 16 mutations.
