//! Has PostgreSQL resolve a statement, and the views, functions and policies that it reaches.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{Name, QualifiedName, Type};
use tokio_postgres::{Client, Error, GenericClient};

use super::dependencies::{Dependencies, TextBody};
use super::tree::Tree;
use crate::access::DeclaredFunctions;
use crate::probes::{SETTINGS_SQL, convert_type, get_name, read_objection};
use crate::schema_loader::PRINT_SETTINGS_SQL;

/// Lower OIDs are those of PostgreSQL's own objects.
pub(super) const FIRST_USER_OID: u32 = 16384;
/// The fields of a node that have the OID of a function.
pub(super) const FUNCTION_FIELDS: [&str; 4] = ["funcid", "opfuncid", "aggfnoid", "winfnoid"];
const TOO_DEEP: &str = "the statement is nested too deeply";

/// Whether the policies of the table `c` apply to the role `r`.
const HAS_POLICIES_SQL: &str = "relrowsecurity AND NOT (
    rolsuper OR rolbypassrls OR pg_has_role(r.oid, relowner, 'USAGE') AND NOT relforcerowsecurity)";
const POLICIES_SQL: &str = "
    FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL AND EXISTS (
        SELECT FROM unnest(polroles) AS id WHERE CASE id WHEN 0 THEN r.oid IS NOT NULL ELSE pg_has_role(r.oid, id, 'USAGE') END)";
/// The volatility of the function `p`. PostgreSQL marks an application's aggregate as immutable, whatever it calls.
const VOLATILITY_SQL: &str = "greatest(p.provolatile::text, (
    SELECT max(support.provolatile::text) FROM pg_aggregate JOIN pg_proc AS support ON support.oid = ANY (ARRAY[
        aggtransfn, aggfinalfn, aggcombinefn, aggserialfn, aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[])
    WHERE aggfnoid = p.oid AND p.oid >= 16384))";
/// The function of a cast to JSON that is not immutable. `to_json` and its relatives call it without a node in the tree.
const JSON_CAST_SQL: &str = "(
    SELECT min(cast_function.proname::text) FROM pg_cast JOIN pg_proc AS cast_function ON cast_function.oid = castfunc
    WHERE castsource >= 16384 AND casttarget = 'json'::regtype AND cast_function.provolatile <> 'i')";
const HAS_OPTION_SQL: &str = "EXISTS (
    SELECT FROM pg_options_to_table(reloptions) WHERE CASE option_name WHEN '{name}' THEN option_value::boolean END)";
const RELATIONS_SQL: &str = "
    SELECT c.oid, nspname::text, relname::text,
           ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum) AS column_names,
           (SELECT ev_action::text FROM pg_rewrite WHERE ev_class = c.oid AND ev_type = '1' AND relkind = 'v') AS view,
           CASE relkind WHEN 'v' THEN pg_get_viewdef(c.oid) END AS view_sql,
           {is_invoker} AS is_invoker, relowner,
           {is_barrier} AS is_barrier,
           (has_table_privilege(r.oid, c.oid, 'SELECT') AND has_schema_privilege(r.oid, n.oid, 'USAGE')) IS TRUE AS is_wholly_readable,
           ({has_policies}) IS TRUE AS has_policies, has_any_column_privilege(r.oid, c.oid, 'SELECT') IS TRUE AS is_readable,
           ARRAY(SELECT polqual::text {policies} AND polpermissive ORDER BY polname) AS permissive_policies,
           ARRAY(SELECT polqual::text {policies} AND NOT polpermissive ORDER BY polname) AS restrictive_policies
    FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace LEFT JOIN pg_roles AS r ON rolname::text = $2
    WHERE c.oid = ANY ($1)";
const FUNCTIONS_SQL: &str = "
    SELECT p.oid, nspname::text, proname::text, (pg_identify_object(p.tableoid, p.oid, 0)).identity, {volatility} AS provolatile,
           prosecdef, proowner, prosrc, proargdefaults::text AS defaults, prosqlbody::text AS body, pronargs::int,
           EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')) AS is_of_extension,
           CASE lanname WHEN 'c' THEN probin END AS library,
           (SELECT substr(setting, length('search_path=') + 1) FROM unnest(proconfig) AS setting
            WHERE starts_with(setting, 'search_path=')) AS search_path,
           CASE WHEN lanname = 'sql' AND prosqlbody IS NULL AND p.oid >= 16384 THEN format(
               E'CREATE FUNCTION pg_temp.%I(%s) RETURNS %s BEGIN ATOMIC %s\\n; END', proname,
               pg_get_function_arguments(p.oid), pg_get_function_result(p.oid), prosrc) END AS copy_sql
    FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace JOIN pg_language AS l ON l.oid = prolang
    WHERE p.oid = ANY ($1)";
const BODY_SQL: &str = "
    SELECT prosqlbody::text, pg_get_function_sqlbody(oid) FROM pg_proc
    WHERE pronamespace = pg_my_temp_schema() AND proname::text = $1";
/// The policies of the tables `$1` for each of the roles `$2` to which they apply.
const OWNER_POLICIES_SQL: &str = "
    SELECT c.oid, r.oid, ARRAY(SELECT polqual::text {policies} ORDER BY polname)
    FROM pg_class AS c, pg_roles AS r WHERE c.oid = ANY ($1) AND r.oid = ANY ($2) AND {has_policies}";

#[derive(Debug, Default)]
pub(crate) struct ResolvedStatement {
    pub(super) trees: Vec<Tree>,
    /// With qualified names and without `*`, so it means the same in every session.
    pub(super) sql: String,
    /// The name of each parameter's type, and that type without its domain.
    pub(super) parameter_types: Vec<(QualifiedName, Type)>,
    pub(super) columns: Vec<(String, Type)>,
    pub(super) settings: Vec<(String, String)>,
    pub(super) relations: BTreeMap<u32, ResolvedRelation>,
    pub(super) functions: BTreeMap<u32, ResolvedFunction>,
    /// The name of each built-in operator.
    pub(super) operators: BTreeMap<u32, String>,
    /// See `JSON_CAST_SQL`.
    pub(super) mutable_json_cast: Option<String>,
    pub(super) dependencies: Dependencies,
}

#[derive(Debug)]
pub(super) struct ResolvedRelation {
    pub name: QualifiedName,
    /// By attribute number, from 1 on.
    pub column_names: Vec<Name>,
    pub view: Option<Tree>,
    /// Printed like [`ResolvedStatement::sql`].
    pub view_sql: Option<String>,
    /// It is a view whose tables are read with the privileges and policies of the current role.
    pub is_invoker: bool,
    pub is_barrier: bool,
    pub owner_id: u32,
    /// By the owner of a view or a function of the statement: the policies that apply to that role.
    pub owner_policies: BTreeMap<u32, Vec<Tree>>,
    /// These five are for the query's role.
    pub has_policies: bool,
    pub is_readable: bool,
    pub is_wholly_readable: bool,
    pub permissive_policies: Vec<Tree>,
    pub restrictive_policies: Vec<Tree>,
}

#[derive(Debug)]
pub(super) struct ResolvedFunction {
    pub name: QualifiedName,
    pub parameter_count: usize,
    pub is_immutable: bool,
    pub is_volatile: bool,
    pub is_of_extension: bool,
    /// The shared library of a function in C.
    pub library: Option<String>,
    pub is_security_definer: bool,
    pub owner_id: u32,
    /// The statements of an application's SQL function that is not immutable.
    pub statements: Option<Vec<Tree>>,
    /// PostgreSQL resolves the names of its body at each call.
    pub has_text_body: bool,
    pub defaults: Tree,
    /// The identity, the source and the search path of a text body that PostgreSQL has analyzed.
    text_body: Option<(String, String, Vec<String>)>,
}

pub(super) fn expand_sql(sql: &str) -> String {
    sql.replace("{has_policies}", HAS_POLICIES_SQL)
        .replace("{policies}", POLICIES_SQL)
        .replace("{is_invoker}", &HAS_OPTION_SQL.replace("{name}", "security_invoker"))
        .replace("{is_barrier}", &HAS_OPTION_SQL.replace("{name}", "security_barrier"))
        .replace("{volatility}", VOLATILITY_SQL)
        .replace("{json_cast}", JSON_CAST_SQL)
}

/// Returns PostgreSQL's objection if it has one. `client` must not be in a transaction. It changes nothing.
pub(crate) async fn resolve_query(
    client: &Client,
    sql: &str,
    role: Option<&str>,
    functions: &DeclaredFunctions,
) -> Result<Result<ResolvedStatement, String>, Error> {
    client.batch_execute("BEGIN; SET LOCAL muster.is_handling_ddl = on").await?;
    let result = resolve_in_transaction(client, sql, role, functions).await;
    client.batch_execute("ROLLBACK").await?;
    match result {
        Ok(statement) => Ok(statement.ok_or_else(|| TOO_DEEP.into())),
        Err(error) => Ok(Err(format!("PostgreSQL reports: {}", read_objection(error)?))),
    }
}

/// Returns `None` if a tree cannot be parsed.
async fn resolve_in_transaction(
    client: &Client,
    sql: &str,
    role: Option<&str>,
    functions: &DeclaredFunctions,
) -> Result<Option<ResolvedStatement>, Error> {
    let prepared = client.prepare(&remove_null_tests(sql)).await?;
    let type_names = Vec::from_iter(prepared.params().iter().map(|item| get_name(item).to_sql()));
    let function_sql = format!(
        "CREATE FUNCTION pg_temp.muster_probe({}) RETURNS void BEGIN ATOMIC {sql}; END",
        type_names.join(", ")
    );
    client.execute(&function_sql, &[]).await?;
    let path_sql = "SELECT array_to_string(ARRAY(SELECT quote_ident(name) FROM unnest(current_schemas(false)) AS name
                                                 WHERE name !~ '^pg_temp'), ', ')";
    let search_path: String = client.query_one(path_sql, &[]).await?.get(0);
    let settings = client.query(SETTINGS_SQL, &[]).await?;
    let mut settings = Vec::from_iter(settings.iter().map(|row| (row.get(0), row.get(1))));
    settings.push(("search_path".into(), search_path.clone()));
    client
        .batch_execute(&format!(
            "SET LOCAL search_path = pg_catalog; SELECT FROM {PRINT_SETTINGS_SQL}"
        ))
        .await?;
    let body = client.query_one(BODY_SQL, &[&"muster_probe"]).await?;
    let Some(trees) = parse_statements(body.get(0)) else { return Ok(None) };
    let text = body.get::<_, &str>(1).trim_start_matches("BEGIN ATOMIC").trim_end_matches("END");
    let columns =
        prepared.columns().iter().map(|item| (item.name().to_owned(), convert_type(item.type_())));
    let mut statement = ResolvedStatement {
        trees,
        sql: text.trim().trim_end_matches(';').into(),
        parameter_types: prepared
            .params()
            .iter()
            .map(|item| (get_name(item), convert_type(item)))
            .collect(),
        columns: columns.collect(),
        settings,
        mutable_json_cast: client.query_one(&format!("SELECT {JSON_CAST_SQL}"), &[]).await?.get(0),
        ..ResolvedStatement::default()
    };
    statement.dependencies.role = role.map(Into::into);
    loop {
        let [mut relation_ids, function_ids, operator_ids] = statement.list_unresolved_ids();
        if role.is_some() && relation_ids.is_empty() {
            relation_ids = statement.list_declared_ids(client, functions).await?;
        }
        if relation_ids.is_empty() && function_ids.is_empty() {
            let sql =
                "SELECT oid, oprname::text FROM pg_operator WHERE oid = ANY ($1) AND oid < 16384";
            let rows = client.query(sql, &[&operator_ids]).await?;
            statement.operators = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
            break;
        }
        let object_count = statement.relations.len() + statement.functions.len();
        statement.add_relations(client, &relation_ids, role).await?;
        statement.add_functions(client, &function_ids, &search_path).await?;
        if statement.relations.len() + statement.functions.len()
            < object_count + relation_ids.len() + function_ids.len()
        {
            return Ok(None);
        }
        // Without a role, `row_security` is off, so PostgreSQL refuses a statement that a policy would filter.
        if role.is_some() && !statement.add_owner_policies(client).await? {
            return Ok(None);
        }
    }
    statement.dependencies.text_bodies = statement.list_text_bodies();
    statement.dependencies.record_facts(client).await?;
    Ok(Some(statement))
}

/// PostgreSQL infers no type for a parameter whose first use is `IS NULL`, although a later use has one.
fn remove_null_tests(sql: &str) -> String {
    let mut text = sql.to_owned();
    for number in 1..=sql.matches('$').count() {
        for test in ["is null", "is not null"] {
            let use_sql = format!("${number} {test}");
            if text.matches(&use_sql).count() < count_uses(&text, number) {
                text = text.replace(&use_sql, &format!("null {test}"));
            }
        }
    }
    text
}

fn count_uses(sql: &str, number: usize) -> usize {
    let placeholder = format!("${number}");
    let is_whole = |(start, _): &(usize, &str)| {
        !sql[start + placeholder.len()..].starts_with(|next: char| next.is_ascii_digit())
    };
    sql.match_indices(&placeholder).filter(is_whole).count()
}

/// The queries in the tree of a function's body or of a view.
fn parse_statements(text: &str) -> Option<Vec<Tree>> {
    fn flatten_lists(tree: Tree) -> Vec<Tree> {
        match tree {
            Tree::List(items) => items.into_iter().flat_map(flatten_lists).collect(),
            Tree::Null => Vec::new(),
            node => vec![node],
        }
    }
    Tree::parse(text).map(flatten_lists)
}

impl ResolvedStatement {
    /// The OIDs of the relations, functions and operators that the trees name and that are not loaded.
    fn list_unresolved_ids(&self) -> [Vec<u32>; 3] {
        let mut ids: [BTreeSet<u32>; 3] = Default::default();
        let relation_trees = self.relations.values().flat_map(|relation| {
            relation
                .view
                .iter()
                .chain(&relation.permissive_policies)
                .chain(&relation.restrictive_policies)
                .chain(relation.owner_policies.values().flatten())
        });
        let function_trees = self
            .functions
            .values()
            .flat_map(|function| function.statements.iter().flatten().chain([&function.defaults]));
        for tree in self.trees.iter().chain(relation_trees).chain(function_trees) {
            tree.visit(&mut |node| {
                ids[0].extend(
                    node.get_number::<u32>("relid").filter(|id| !self.relations.contains_key(id)),
                );
                let function_ids =
                    FUNCTION_FIELDS.iter().filter_map(|field| node.get_number::<u32>(field));
                ids[1].extend(function_ids.filter(|id| !self.functions.contains_key(id)));
                ids[2].extend(node.get_number::<u32>("opno"));
            });
        }
        ids.map(|ids| ids.into_iter().filter(|&id| id != 0).collect())
    }

    /// The OIDs of the tables that the loaded functions are declared to read, and that are not loaded. The result
    /// of such a function rests on their policies too.
    async fn list_declared_ids(
        &self,
        client: &Client,
        declarations: &DeclaredFunctions,
    ) -> Result<Vec<u32>, Error> {
        let opaque = self.functions.values().filter(|function| function.statements.is_none());
        let tables =
            opaque.filter_map(|function| declarations.find_tables(&function.name)).flatten();
        let names = Vec::from_iter(tables.map(QualifiedName::to_sql));
        let sql = "SELECT DISTINCT name::regclass::oid FROM unnest($1::text[]) AS name ORDER BY 1";
        let ids = client.query(sql, &[&names]).await?.into_iter().map(|row| row.get(0));
        Ok(ids.filter(|id| !self.relations.contains_key(id)).collect())
    }

    /// It omits a relation whose trees cannot be parsed.
    async fn add_relations(
        &mut self,
        client: &Client,
        ids: &[u32],
        role: Option<&str>,
    ) -> Result<(), Error> {
        for row in client.query(&expand_sql(RELATIONS_SQL), &[&ids, &role]).await? {
            let parse_all = |column| {
                row.get::<_, Vec<&str>>(column)
                    .into_iter()
                    .map(Tree::parse)
                    .collect::<Option<Vec<_>>>()
            };
            let view = row.get::<_, Option<&str>>("view").map(|text| parse_statements(text)?.pop());
            let (Some(permissive_policies), Some(restrictive_policies), false) = (
                parse_all("permissive_policies"),
                parse_all("restrictive_policies"),
                view == Some(None),
            ) else {
                continue;
            };
            let relation = ResolvedRelation {
                name: QualifiedName::new(row.get("nspname"), row.get("relname")),
                column_names: row
                    .get::<_, Vec<&str>>("column_names")
                    .into_iter()
                    .map(Name::from)
                    .collect(),
                view: view.flatten(),
                view_sql: row.get("view_sql"),
                is_invoker: row.get("is_invoker"),
                owner_id: row.get("relowner"),
                owner_policies: BTreeMap::new(),
                has_policies: row.get("has_policies"),
                is_barrier: row.get("is_barrier"),
                is_wholly_readable: row.get("is_wholly_readable"),
                is_readable: row.get("is_readable"),
                permissive_policies,
                restrictive_policies,
            };
            self.dependencies.relations.push(relation.name.to_sql());
            self.relations.insert(row.get("oid"), relation);
        }
        Ok(())
    }

    /// Returns whether their trees can be parsed.
    async fn add_owner_policies(&mut self, client: &Client) -> Result<bool, Error> {
        let views = self.relations.values().filter(|item| item.view.is_some() && !item.is_invoker);
        let functions = self.functions.values().filter(|function| function.is_security_definer);
        let owner_ids = Vec::from_iter(
            views.map(|view| view.owner_id).chain(functions.map(|function| function.owner_id)),
        );
        let relation_ids = Vec::from_iter(self.relations.keys().copied());
        for row in
            client.query(&expand_sql(OWNER_POLICIES_SQL), &[&relation_ids, &owner_ids]).await?
        {
            let trees = row.get::<_, Vec<&str>>(2).into_iter().map(Tree::parse).collect();
            let (Some(trees), Some(relation)) = (trees, self.relations.get_mut(&row.get(0))) else {
                return Ok(false);
            };
            relation.owner_policies.insert(row.get(1), trees);
        }
        Ok(true)
    }

    fn list_text_bodies(&self) -> Vec<TextBody> {
        let create_body = |function: &ResolvedFunction| {
            let (identity, source, schemas) = function.text_body.clone()?;
            let (statements, mut ids) = (function.statements.as_ref()?, BTreeSet::new());
            for statement in statements {
                statement.visit(&mut |node| ids.extend(node.get_number::<u32>("relid")));
            }
            let relations = ids.iter().filter_map(|id| self.relations.get(id));
            let relations = relations.map(|item| (item.name.to_sql(), &item.column_names[..]));
            Some(TextBody::new(identity, (&source, statements), schemas, relations))
        };
        self.functions.values().filter_map(create_body).collect()
    }

    async fn add_functions(
        &mut self,
        client: &Client,
        ids: &[u32],
        search_path: &str,
    ) -> Result<(), Error> {
        for row in client.query(&expand_sql(FUNCTIONS_SQL), &[&ids]).await? {
            let (id, volatility): (u32, &str) = (row.get("oid"), row.get("provolatile"));
            let is_application = id >= FIRST_USER_OID && !row.get::<_, bool>("is_of_extension");
            let mut body: Option<String> = row.get("body");
            let copy_sql = row
                .get::<_, Option<&str>>("copy_sql")
                .filter(|_| is_application && volatility != "i");
            let mut text_body = None;
            if let Some(copy_sql) = copy_sql {
                let search_path = row.get::<_, Option<&str>>("search_path").unwrap_or(search_path);
                let schemas;
                (body, schemas) =
                    analyze_text_body(client, row.get("proname"), copy_sql, search_path)
                        .await?
                        .unzip();
                text_body =
                    schemas.map(|schemas| (row.get("identity"), row.get("prosrc"), schemas));
            }
            let Some(defaults) =
                row.get::<_, Option<&str>>("defaults").map_or(Some(Tree::Null), Tree::parse)
            else {
                continue;
            };
            let function = ResolvedFunction {
                name: QualifiedName::new(row.get("nspname"), row.get("proname")),
                parameter_count: row.get::<_, i32>("pronargs") as usize,
                is_immutable: volatility == "i",
                is_volatile: volatility == "v",
                is_of_extension: row.get("is_of_extension"),
                library: row.get("library"),
                is_security_definer: row.get("prosecdef"),
                owner_id: row.get("proowner"),
                statements: body
                    .filter(|_| is_application && volatility != "i")
                    .and_then(|text| parse_statements(&text)),
                has_text_body: copy_sql.is_some(),
                defaults,
                text_body,
            };
            self.dependencies.functions.extend(is_application.then(|| row.get("identity")));
            self.functions.insert(id, function);
        }
        Ok(())
    }
}

/// The tree and the search path of a SQL function whose body is a text, unless PostgreSQL can only analyze that for a call.
async fn analyze_text_body(
    client: &impl GenericClient,
    name: &str,
    copy_sql: &str,
    search_path: &str,
) -> Result<Option<(String, Vec<String>)>, Error> {
    client.batch_execute("SAVEPOINT function_copy").await?;
    let analyze = async {
        client
            .execute("SELECT pg_catalog.set_config('search_path', $1, true)", &[&search_path])
            .await?;
        client.execute(copy_sql, &[]).await?;
        let schemas_sql = "SELECT ARRAY(SELECT name::text FROM pg_catalog.unnest(pg_catalog.current_schemas(true)) AS name
                                        WHERE NOT pg_catalog.starts_with(name, 'pg_temp'))";
        let schemas = client.query_one(schemas_sql, &[]).await?.get(0);
        client.batch_execute("SET LOCAL search_path = pg_catalog").await?;
        let body: Option<String> = client.query_one(BODY_SQL, &[&name]).await?.get(0);
        Ok(body.zip(Some(schemas)))
    };
    let result = analyze.await;
    client.batch_execute("ROLLBACK TO function_copy").await?;
    result.or_else(|error| read_objection(error).map(|_| None))
}
