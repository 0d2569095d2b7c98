//! Records the definitions on which the check of a statement rests, and finds out whether they still hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;
use tokio_postgres::types::Json;
use tokio_postgres::{Client, Error, Statement};

use super::resolution::expand_sql;
use super::tree::Tree;
use crate::probes::read_objection;
use crate::schema_loader::PRINT_SETTINGS_SQL;
use crate::source::{fold_identifier, tokenize};

/// A definition that a dump has reloaded this often is printed as after any further dump.
const RELOAD_COUNT_MAX: usize = 3;
const DEFINITIONS_FACT: &str = "one of its views, functions or policies";

/// The facts about the relations `$1` and the functions `$2`, for the role `$3`. `$4` has
/// [`Dependencies::reloaded_texts`], and `$5` the [`TextBody`] list.
const FACTS_SQL: &str = "
    WITH relations AS (SELECT name, number, to_regclass(name)::oid AS id FROM unnest($1::text[]) WITH ORDINALITY AS names (name, number)),
         functions AS (SELECT name, number, to_regprocedure(name)::oid AS id FROM unnest($2::text[]) WITH ORDINALITY AS names (name, number))
    SELECT '{definitions}', md5(concat(
        ARRAY(SELECT concat_ws(' ', name, relrowsecurity, {has_policies},
                  CASE relkind WHEN 'v' THEN concat(reloptions, coalesce($4::jsonb ->> pg_get_viewdef(c.oid), pg_get_viewdef(c.oid))) END,
                  ARRAY(SELECT {policy_text} {policies} ORDER BY 1))
              FROM relations LEFT JOIN pg_class AS c ON c.oid = relations.id LEFT JOIN pg_roles AS r ON rolname = $3::text::name ORDER BY number),
        ARRAY(SELECT concat_ws(' ', name, {volatility}, prosecdef, CASE WHEN provolatile <> 'i' AND lanname = 'sql'
                  THEN concat(prosrc, coalesce($4 ->> pg_get_function_sqlbody(p.oid), pg_get_function_sqlbody(p.oid)),
                              pg_get_function_arguments(p.oid), proconfig) END)
              FROM functions LEFT JOIN pg_proc AS p ON p.oid = id LEFT JOIN pg_language AS l ON l.oid = prolang ORDER BY number),
        {json_cast}))
    UNION ALL
    SELECT 'a policy for the owner of one of its views or functions', md5(concat(ARRAY(
        SELECT concat(relations.name, owners.name, ARRAY(SELECT {policy_text} {policies} ORDER BY 1)) COLLATE \"C\"
        FROM relations JOIN pg_class AS c ON c.oid = relations.id, (
            SELECT name, relowner FROM relations JOIN pg_class AS c ON c.oid = id WHERE relkind = 'v' AND NOT {is_invoker}
            UNION ALL SELECT name, proowner FROM functions JOIN pg_proc AS p ON p.oid = id WHERE prosecdef
        ) AS owners (name, owner_id) JOIN pg_roles AS r ON r.oid = owner_id
        WHERE $3 IS NOT NULL AND {has_policies} ORDER BY 1)))
    UNION ALL
    -- A wider integer and another length leave the meaning of a statement as it is.
    SELECT format('the type of column %s of %s', attname, name), concat(
        CASE WHEN atttypid IN ('int2'::regtype, 'int4'::regtype) THEN 'bigint' WHEN atttypid = 'varchar'::regtype THEN 'text'
             ELSE format_type(atttypid, NULL) END,
        (SELECT ' nondeterministic' FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic))
    FROM relations JOIN pg_attribute ON attrelid = id AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT format('the result type of %s', name), coalesce(pg_get_function_result(id), '') FROM functions
    UNION ALL
    SELECT format('what a name in the body of %s refers to', body.function), md5(concat(
        ARRAY(SELECT concat(attrelid::regclass, '.', attname) FROM pg_attribute
              WHERE attnum > 0 AND NOT attisdropped AND (body.column_names IS NULL OR attname = ANY (body.column_names))
                AND attrelid = ANY (ARRAY(
                    SELECT to_regclass(name)::oid FROM unnest(body.relations) AS name
                    UNION SELECT typrelid FROM functions JOIN pg_proc AS p ON p.oid = id JOIN pg_type AS t ON t.oid = prorettype))
              ORDER BY attrelid::regclass::text COLLATE \"C\", attnum),
        ARRAY(SELECT identity COLLATE \"C\" FROM (
                  -- Each table and view has a type of its name.
                  SELECT oid::regtype::text, typnamespace FROM pg_type WHERE typname = ANY (body.names) AND oid >= 16384
                  UNION ALL SELECT oid::regprocedure::text, pronamespace FROM pg_proc WHERE proname = ANY (body.names) AND oid >= 16384
                  UNION ALL SELECT oid::regoperator::text, oprnamespace FROM pg_operator AS o
                  WHERE oid >= 16384 AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384)
                    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (o.tableoid, o.oid, 'e'))
              ) AS objects (identity, schema_id) JOIN pg_namespace AS n ON n.oid = schema_id
              WHERE nspname = ANY (body.schemas || body.names) ORDER BY 1)))
    FROM jsonb_to_recordset($5) AS body (function text, relations text[], schemas name[], names name[], column_names name[])";
/// A text that changes with each row of the system catalogs on which those facts rest, even if a later change
/// restores the row's content. `$4` has the names in text bodies.
const VERSION_SQL: &str = "
    SELECT concat(
        ARRAY(SELECT concat(c.oid, ' ', c.xmin, ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
                            ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY oid),
                            ARRAY(SELECT xmin FROM pg_policy WHERE polrelid = c.oid ORDER BY oid),
                            (SELECT concat({has_policies}, ARRAY(SELECT oid {policies} ORDER BY 1)) FROM pg_roles AS r WHERE rolname = $3::text::name))
              FROM pg_class AS c WHERE c.oid = ANY (ARRAY(SELECT to_regclass(name)::oid FROM unnest($1::text[]) AS name)) ORDER BY c.oid),
        ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_proc
              WHERE oid = ANY (ARRAY(SELECT to_regprocedure(name)::oid FROM unnest($2::text[]) AS name)) ORDER BY oid),
        ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_proc WHERE proname = ANY ($4::text[]::name[]) ORDER BY oid),
        ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_type WHERE typname = ANY ($4::name[]) ORDER BY oid))";
const POLICY_TEXT_SQL: &str = "
    concat(polpermissive, coalesce($4 ->> pg_get_expr(polqual, polrelid), pg_get_expr(polqual, polrelid))) COLLATE \"C\"";
/// Each printed definition of the relations `$1` and the functions `$2`, the SQL before and after it that creates a
/// temporary copy, and the SQL that prints the copy.
const TEXTS_SQL: &str = "
    SELECT pg_get_viewdef(oid), format('CREATE VIEW pg_temp.%I AS ', relname), '',
           format('SELECT pg_get_viewdef(%L::regclass)', format('pg_temp.%I', relname))
    FROM pg_class WHERE oid = ANY ($1::text[]::regclass[]) AND relkind = 'v'
    UNION ALL
    SELECT pg_get_expr(polqual, polrelid),
           format('CREATE TABLE pg_temp.%I (LIKE %s); CREATE POLICY own ON pg_temp.%1$I USING (', relname, polrelid::regclass), ')',
           format('SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid = %L::regclass', format('pg_temp.%I', relname))
    FROM pg_policy JOIN pg_class AS c ON c.oid = polrelid WHERE polrelid = ANY ($1::regclass[]) AND polcmd IN ('r', '*') AND polqual IS NOT NULL
    UNION ALL
    SELECT pg_get_function_sqlbody(oid),
           format('CREATE FUNCTION pg_temp.%I(%s) RETURNS %s ', proname, pg_get_function_arguments(oid), pg_get_function_result(oid)), '',
           format('SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND proname = %L', proname)
    FROM pg_proc WHERE oid = ANY ($2::text[]::regprocedure[]) AND prosqlbody IS NOT NULL AND provolatile <> 'i'";

/// The definitions on which the access check, the read set and the result types of a statement rest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dependencies {
    pub(super) relations: Vec<String>,
    pub(super) functions: Vec<String>,
    pub(super) role: Option<String>,
    /// [`DEFINITIONS_FACT`] without `reloaded_texts`. Nodes of release 0.4.0 compare only this.
    fingerprint: String,
    /// By a phrase that names it in an error. It is empty in a deployment of release 0.4.0.
    #[serde(default)]
    facts: BTreeMap<String, String>,
    /// By the printed text of a view, a policy or a function: its text in a database that is loaded from dumps.
    #[serde(default)]
    reloaded_texts: BTreeMap<String, String>,
    #[serde(default)]
    pub(super) text_bodies: Vec<TextBody>,
}

/// A SQL function whose names PostgreSQL resolves at each call. Only an object with one of those names can
/// change what they refer to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TextBody {
    function: String,
    relations: Vec<String>,
    /// Its search path.
    schemas: Vec<String>,
    names: BTreeSet<String>,
    /// `None` if every column matters, also a new one.
    column_names: Option<BTreeSet<String>>,
}

impl TextBody {
    /// `relations` has the name and the columns of each relation in `statements`, the analyzed form of `source`.
    pub fn new<'a>(
        function: String,
        (source, statements): (&str, &[Tree]),
        schemas: Vec<String>,
        relations: impl Iterator<Item = (String, &'a [muster_plan::Name])>,
    ) -> Self {
        let (tokens, error) = tokenize(source);
        let (mut names, mut has_star, mut needs_all_columns) =
            (BTreeSet::new(), false, error.is_some());
        for (token, _) in &tokens {
            match &token.token {
                Token::Word(word) => {
                    needs_all_columns |= word.keyword == Keyword::NATURAL;
                    names.insert(fold_identifier(&word.value, word.quote_style));
                }
                Token::Mul => has_star = true,
                // It begins a name with Unicode escapes.
                Token::Ampersand => needs_all_columns = true,
                _ => {}
            }
        }
        // A list of aliases names columns by their indexes.
        for statement in statements {
            statement.visit(&mut |node| {
                needs_all_columns |= node.get_field("alias").has_field("colnames");
            });
        }
        let (relations, columns): (Vec<_>, Vec<_>) = relations.unzip();
        let mut column_names = names.clone();
        column_names.extend(columns.concat().iter().filter(|_| has_star).map(ToString::to_string));
        let column_names = (!needs_all_columns).then_some(column_names);
        Self { function, relations, schemas, names, column_names }
    }
}

impl Dependencies {
    /// What [`Self::find_change`] needs prepared, with the search path `pg_catalog, pg_temp`.
    pub fn get_facts_sql() -> &'static str {
        static SQL: LazyLock<String> = LazyLock::new(|| {
            expand_sql(FACTS_SQL)
                .replace("{policy_text}", POLICY_TEXT_SQL)
                .replace("{definitions}", DEFINITIONS_FACT)
        });
        &SQL
    }

    /// Likewise for [`Self::read_version`].
    pub fn get_version_sql() -> &'static str {
        static SQL: LazyLock<String> = LazyLock::new(|| expand_sql(VERSION_SQL));
        &SQL
    }

    /// Whether release 0.4.0 has recorded them, after a check that accepted more.
    pub(crate) fn is_of_earlier_release(&self) -> bool {
        self.facts.is_empty()
    }

    /// Makes the nodes of every release refuse the statement.
    pub(crate) fn revoke(&mut self) {
        self.fingerprint.clear();
    }

    /// Names what differs from the deployment, if anything does. `client` must be in a transaction.
    pub async fn find_change(
        &self,
        client: &Client,
        statement: &Statement,
    ) -> Result<Option<&str>, Error> {
        let facts = self.read_facts(client, statement).await?;
        if self.is_of_earlier_release() {
            return Ok((facts[DEFINITIONS_FACT] != self.fingerprint).then_some(DEFINITIONS_FACT));
        }
        let is_changed = |name: &&str| facts.get(*name) != self.facts.get(*name);
        let names = self.facts.keys().map(String::as_str);
        Ok([DEFINITIONS_FACT].into_iter().chain(names).find(is_changed))
    }

    /// If two calls return the same text, no statement between their snapshots has seen other definitions.
    pub async fn read_version(
        &self,
        client: &Client,
        statement: &Statement,
    ) -> Result<String, Error> {
        let names = Vec::from_iter(self.text_bodies.iter().flat_map(|body| &body.names));
        let arguments = [&self.relations as _, &self.functions as _, &self.role as _, &names as _];
        Ok(client.query_one(statement, &arguments).await?.get(0))
    }

    async fn read_facts(
        &self,
        client: &Client,
        statement: &Statement,
    ) -> Result<BTreeMap<String, String>, Error> {
        let settings_sql = format!(
            "SAVEPOINT muster_facts; SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL TimeZone = UTC; SELECT FROM {PRINT_SETTINGS_SQL}"
        );
        let (texts, bodies) = (Json(&self.reloaded_texts), Json(&self.text_bodies));
        let arguments = [
            &self.relations as _,
            &self.functions as _,
            &self.role as _,
            &texts as _,
            &bodies as _,
        ];
        let (_, rows, _) = futures_util::try_join!(
            client.batch_execute(&settings_sql),
            client.query(statement, &arguments),
            client.batch_execute("ROLLBACK TO muster_facts; RELEASE muster_facts"),
        )?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    /// `client` is in the transaction of the statement's analysis, and has the settings for printing.
    pub(super) async fn record_facts(&mut self, client: &Client) -> Result<(), Error> {
        client.batch_execute("SET LOCAL TimeZone = UTC").await?;
        let statement = client.prepare(Self::get_facts_sql()).await?;
        self.facts = self.read_facts(client, &statement).await?;
        self.fingerprint = self.facts[DEFINITIONS_FACT].clone();
        for row in client.query(TEXTS_SQL, &[&self.relations, &self.functions]).await? {
            let mut texts = vec![row.get::<_, String>(0)];
            while texts.len() <= RELOAD_COUNT_MAX {
                let copy_sql = [row.get(1), &*texts[texts.len() - 1], row.get(2)].concat();
                let text = print_copy(client, &copy_sql, row.get(3)).await?;
                let Some(text) = text.filter(|text| !texts.contains(text)) else { break };
                texts.push(text);
            }
            let last_text = texts.pop().unwrap_or_default();
            self.reloaded_texts.extend(texts.into_iter().map(|text| (text, last_text.clone())));
        }
        if !self.reloaded_texts.is_empty() {
            self.facts = self.read_facts(client, &statement).await?;
        }
        Ok(())
    }

    /// Removes the types of the columns that the statement does not read. `columns` has the others, each after its
    /// table's SQL name.
    pub(super) fn retain_columns<'a>(&mut self, columns: impl Iterator<Item = (String, &'a str)>) {
        const PREFIX: &str = "the type of column ";
        let names = columns.map(|(table, column)| format!("{PREFIX}{column} of {table}"));
        let names = BTreeSet::from_iter(names);
        self.facts.retain(|name, _| !name.starts_with(PREFIX) || names.contains(name));
    }
}

/// Returns `None` if PostgreSQL refuses the copy.
async fn print_copy(
    client: &Client,
    copy_sql: &str,
    print_sql: &str,
) -> Result<Option<String>, Error> {
    client.batch_execute("SAVEPOINT copy").await?;
    let print = async {
        client.batch_execute(copy_sql).await?;
        Ok(client.query_typed_one(print_sql, &[]).await?.get(0))
    };
    let result = print.await;
    client.batch_execute("ROLLBACK TO copy").await?;
    result.or_else(|error| read_objection(error).map(|_| None))
}
