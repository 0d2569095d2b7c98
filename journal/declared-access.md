# Declared access

## Problem

The access check told a tenant's column from a user's, and a shared key from an owned one, by four lists of English words
and by suffixes such as `_id` and `_type`. Four attempts to repair those lists each had a counterexample
([the history](bugs/identifiers-without-foreign-keys-are-trusted.md)). In 0.3.0, four queries returned another tenant's job:
through a table shaped like a membership, through a person's rows, through `created_by`, and by a wrong column. A ranking
within one tenant sent the rows after its `LIMIT`.

No rule on the schema can do better. `members (user_id, team_id)` and `school_categories (school_id, category_id)` are equal up
to renaming, and so are "my top 50" and a ranking. One of each pair must be accepted, and the other refused.

## Options

| Option | Result |
|---|---|
| A list of grants for every table, which each statement must imply | Also finds every wrong column. Wicklow needs about 22 grants, and every application is refused until it has them, even the tutorial. Not built. |
| An annotation on each definition | Repeats one fact in many places: Wicklow has 17 lists with a `LIMIT`. |
| A foreign key is a link in both directions | Needs no file, but `categories.id -> jobs.category_id` and `users.id -> jobs.created_by` are foreign keys too. |
| Any equality with a unique column is a link | A polymorphic `subject_id` then reaches every table with an integer key. |
| `column = :claim` and a foreign key to the parent are implicit, and one file declares the rest | Chosen. Wicklow needs 3 links and 9 tables with spare rows. The other three examples need 0, 0 and 3 links. |

The file is not TOML, because names must fold and quote as in SQL, and its keys must not depend on letter case.

## Decisions

- A table without a declaration gets `spare_count = 0` in its plan, as from `-- spare rows: 0`. A declared one keeps its
  plan and id, so installed applications notice nothing, and neither nodes nor devices changed.
- A claim that is compared with keys of two unrelated tables is refused. That finds the wrong column where foreign keys
  describe both, with no declaration.
- A public table gets no restriction from a link. Otherwise a device could write any `category_id`, and follow the
  category's own references.
- Public rows restrict only for reading. A mutation is analysed twice, and its target must be restricted without them.
- A refusal hides the next one, so `muster check` compiles again with its own suggestions until it has the whole chain.

## Earlier releases

A stored catalog has neither annotations nor declarations. The first deployment by 0.4.0 checks the older definitions with its file.
Until then, one that 0.3.0 has checked is served as before, and any other is checked with an empty file. The first version assumed
`link: all` there, which served the shared keys of a 0.2.0 database that the word lists of 0.3.0 had suspended.

My first version raised `check_version`. Running nodes of 0.3.0 would have taken every new definition for an unchecked one,
and suspended what their word lists refuse. The check of links is therefore recorded in `recheck_version`.

## What was lost

The names also found real mistakes with no declaration. `subject_id = :auth_user_id` beside a free `subject_type` was
refused, and is now accepted until the column is declared polymorphic. It has the shape of `owner_id = :auth_user_id` beside
a free `status`. An old version of a definition that joined an `-- unrestricted:` table is suspended, because it looks like an undeclared link.

## Tests

`access_renaming.rs` compiles 600 generated applications under four namings each. It found one dependence: foreign keys
were visited in the order of their names, which changed the line that a refusal suggests first. `access_declarations.rs` has each line
of the file, and `upgrade_suspends_undeclared_link.py` the upgrade.
