//! Reads a [`Schema`] from the system catalogs of PostgreSQL 15 or later.

use std::collections::HashMap;
use std::sync::Arc;

use muster_plan::{EnumType, Name, QualifiedName, SqlCall, Type, has_type_modifier};
use tokio_postgres::{Client, Error, Row};

use crate::overloads::Overload;
use crate::schema::*;

/// A FROM item that makes PostgreSQL print constants without loss, and in the forms that the compiler
/// reads. The settings last until the end of the transaction.
pub const PRINT_SETTINGS_SQL: &str = "
ROWS FROM (set_config('extra_float_digits', '1', true), set_config('DateStyle', 'ISO', true),
           set_config('IntervalStyle', 'postgres', true), set_config('bytea_output', 'hex', true),
           set_config('standard_conforming_strings', 'on', true), set_config('quote_all_identifiers', 'off', true))
    AS print_settings (floats, dates, intervals, bytes, strings, identifiers)";

const TYPES_SQL: &str = "
SELECT t.oid, n.nspname::text AS schema, t.typname::text AS name, t.typtype::text AS kind,
       t.typbasetype, t.typtypmod, t.typcollation, t.typreceive <> 0 AS has_binary_form,
       EXISTS (SELECT FROM pg_class WHERE oid = t.typrelid AND relkind = 'c') AS is_composite,
       -- PostgreSQL prefers these to the operators and casts that the evaluator implements.
       t.typtype = 'e' AND t.oid IN (
           SELECT oprleft FROM pg_operator WHERE oprleft = oprright
           UNION ALL SELECT unnest(ARRAY[castsource, casttarget]) FROM pg_cast WHERE castmethod = 'f'
               AND ARRAY[castsource, casttarget] && '{text, varchar, bpchar}'::regtype[]::oid[]
       ) AS has_custom_operations,
       CASE WHEN t.typcategory = 'A' THEN t.typelem ELSE 0::oid END AS element,
       ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid
             ORDER BY enumsortorder) AS labels
FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
WHERE t.typtype <> 'p' AND n.nspname <> 'information_schema'";

// The columns that hold a locale or rules differ between versions, so they are read through jsonb.
const COLLATIONS_SQL: &str = "
SELECT c.oid, n.nspname::text AS schema, c.collname::text AS name, c.collisdeterministic,
       coalesce(s->>'datlocprovider', s->>'collprovider') AS provider,
       coalesce(s->>'datlocale', s->>'daticulocale', s->>'datcollate',
                s->>'colllocale', s->>'colliculocale', s->>'collcollate', '') AS locale,
       coalesce(s->>'datlocale', s->>'daticulocale', s->>'datctype',
                s->>'colllocale', s->>'colliculocale', s->>'collctype', '') AS ctype,
       coalesce(s->>'daticurules', s->>'collicurules') IS NOT NULL AS has_rules
FROM pg_collation c JOIN pg_namespace n ON n.oid = c.collnamespace
JOIN pg_database d ON d.datname = current_database(),
LATERAL (SELECT CASE c.collprovider WHEN 'd' THEN to_jsonb(d) ELSE to_jsonb(c) END) AS settings (s)
WHERE c.collencoding IN (-1, d.encoding)";

const TABLES_SQL: &str = "
SELECT c.oid, n.nspname::text AS schema, c.relname::text AS name, c.relrowsecurity,
       c.relkind IN ('v', 'm') AS is_view, c.relispartition,
       c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) AS is_parent,
       c.relkind = 'f' OR coalesce(partitions.is_foreign, false) AS is_foreign,
       c.relpersistence = 'u' OR coalesce(partitions.is_unlogged, false) AS is_unlogged
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace,
LATERAL (SELECT bool_or(p.relkind = 'f'), bool_or(p.relpersistence = 'u')
         FROM pg_partition_tree(CASE c.relkind WHEN 'p' THEN c.oid END) tree
         JOIN pg_class p ON p.oid = tree.relid) AS partitions (is_foreign, is_unlogged)
WHERE c.relkind IN ('r', 'p', 'f', 'v', 'm')
  AND n.nspname !~ '^pg_' AND n.nspname NOT IN ('information_schema', 'muster')";

const COLUMNS_SQL: &str = "
SELECT a.attrelid AS table_oid, a.attname::text AS name, a.atttypid, a.atttypmod, a.attcollation,
       format_type(a.atttypid, a.atttypmod) AS type_name, a.attidentity <> '' AS is_identity,
       a.attgenerated <> '' AS is_generated,
       a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint k
                                    WHERE k.conrelid = a.attrelid AND k.contype = 'n'
                                      AND k.conkey = ARRAY[a.attnum] AND NOT k.convalidated)
           AS is_not_null,
       EXISTS (SELECT FROM pg_constraint k WHERE k.conrelid = a.attrelid AND k.contype = 'c'
               AND a.attnum = ANY (k.conkey) AND cardinality(k.conkey) > 1)
           OR EXISTS (SELECT FROM pg_index WHERE indrelid = a.attrelid AND a.attnum = ANY (indkey)
                      AND (indisunique OR indisexclusion)) AS is_constrained_by_others,
       coalesce(pg_get_expr(d.adbin, d.adrelid), pg_get_expr(t.typdefaultbin, 0)) AS default_sql
FROM {settings}, pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
WHERE a.attrelid = ANY ($1) AND a.attnum > 0 AND NOT a.attisdropped
ORDER BY a.attrelid, a.attnum";

const ROUTINES_SQL: &str = "
SELECT n.nspname::text AS schema, p.proname::text AS name,
       array_agg(coalesce(a.name, '') ORDER BY number) AS names, array_agg(a.type ORDER BY number) AS types,
       p.provolatile <> 'i' AND NOT EXISTS (
           SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, p.oid, 'e')) AS can_access_rows
FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace,
     unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes)
         WITH ORDINALITY AS a (type, name, mode, number)
WHERE p.oid >= 16384 AND coalesce(a.mode, 'i') IN ('i', 'b')
GROUP BY 1, 2, p.oid ORDER BY 1, 2, p.oid";

// `muster.table_states` has a version of the same objects.
const OVERLOADS_SQL: &str = "
SELECT identity COLLATE \"C\", (parse_ident(schema))[1] AS schema, objects.name, types FROM (
    SELECT p.tableoid, p.oid, proname::text, ARRAY(SELECT unnest(proargtypes))
    FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
    WHERE p.oid >= 16384 AND nspname !~ '^(muster$|pg_temp)' AND pronargs > 0 AND EXISTS (
        SELECT FROM pg_proc AS other WHERE other.proname = p.proname AND other.oid <> p.oid)
    UNION ALL SELECT tableoid, oid, oprname::text, array_remove(ARRAY[oprleft, oprright], 0)
    FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, $1, ARRAY[castsource, casttarget] FROM pg_cast WHERE oid >= 16384 AND castmethod = 'f'
) AS objects (class_id, id, name, types), pg_identify_object(class_id, id, 0) ORDER BY 1";

const GENERATIONS_SQL: &str = "
SELECT attrelid AS table_oid, attname::text AS name, pg_get_expr(adbin, adrelid) AS sql
FROM {settings}, set_config('search_path', 'pg_catalog', true), pg_attribute
JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = ANY ($1) AND attgenerated <> ''";

const INDEXES_SQL: &str = "
SELECT i.indrelid AS table_oid, i.indisunique AND i.indimmediate AS is_unique, i.indisprimary,
       pg_get_expr(i.indpred, i.indrelid) AS predicate,
       ARRAY(SELECT pg_get_indexdef(i.indexrelid, number, true) FROM generate_series(1, i.indnkeyatts) AS number
             WHERE i.indisunique AND (NOT i.indimmediate OR i.indexprs IS NOT NULL) ORDER BY number) AS key_sql,
       ARRAY(SELECT a.attname::text FROM unnest(i.indkey::int2[]) WITH ORDINALITY k (attnum, position)
             LEFT JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = k.attnum
             WHERE k.position <= i.indnkeyatts ORDER BY k.position) AS columns
FROM {settings}, pg_index i JOIN pg_class c ON c.oid = i.indexrelid
WHERE i.indrelid = ANY ($1) AND i.indisvalid
ORDER BY c.relname";

const FOREIGN_KEYS_SQL: &str = "
SELECT table_oid, n.nspname::text AS schema, c.relname::text AS name, pairs.*,
       k.convalidated AND table_oid = k.conrelid AS is_validated
FROM pg_constraint k JOIN pg_class c ON c.oid = k.confrelid
JOIN pg_namespace n ON n.oid = c.relnamespace,
LATERAL (SELECT k.conrelid UNION SELECT relid::oid FROM pg_partition_ancestors(k.conrelid)
         WHERE k.conparentid = 0) AS tables (table_oid),
LATERAL (SELECT array_agg(a.attname::text ORDER BY a.attnum) AS own_columns,
                array_agg(r.attname::text ORDER BY a.attnum) AS referenced_columns
         FROM unnest(k.conkey, k.confkey) AS pair (own, referenced)
         JOIN pg_attribute a ON a.attrelid = k.conrelid AND a.attnum = pair.own
         JOIN pg_attribute r ON r.attrelid = k.confrelid AND r.attnum = pair.referenced) AS pairs
WHERE k.conrelid = ANY ($1) AND k.contype = 'f'
ORDER BY k.conname";

// The search path, which lasts for this statement, makes the text the same in every session.
const POLICIES_SQL: &str = "
SELECT n.nspname::text AS schema, c.relname::text AS name, p.polpermissive,
       pg_get_expr(p.polqual, p.polrelid) COLLATE \"C\" AS condition,
       ARRAY(SELECT r.rolname::text FROM pg_roles r
             WHERE has_table_privilege(r.oid, c.oid, 'SELECT')
               AND EXISTS (SELECT FROM unnest(p.polroles) AS id
                           WHERE CASE id WHEN 0 THEN true ELSE pg_has_role(r.oid, id, 'USAGE') END))
           AS roles
FROM {settings}, set_config('search_path', 'pg_catalog', true), pg_policy p
JOIN pg_class c ON c.oid = p.polrelid JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE p.polcmd IN ('r', '*') AND p.polqual IS NOT NULL
  AND ($1::text IS NULL OR c.oid = to_regclass($1))
ORDER BY schema, name, condition, p.polpermissive";

impl PolicySchema {
    /// Reads the policies of `table`, or of every table. `client` must not be in a transaction.
    pub async fn load(client: &Client, table: Option<&QualifiedName>) -> Result<Vec<Self>, Error> {
        let rows =
            client.query(&add_settings(POLICIES_SQL), &[&table.map(QualifiedName::to_sql)]).await?;
        let read_policy = |row: &Row| Self {
            table: read_name(row),
            is_permissive: row.get("polpermissive"),
            roles: row.get("roles"),
            condition: row.get("condition"),
        };
        Ok(rows.iter().map(read_policy).collect())
    }
}

/// Reads the schema of the database, with the search path of `client`.
pub async fn load_schema(client: &Client) -> Result<Schema, Error> {
    let settings_sql = "SELECT getdatabaseencoding()::text, current_schemas(true)::text[]";
    let settings = client.query_one(settings_sql, &[]).await?;
    let collations: HashMap<u32, CollationSchema> = (client.query(COLLATIONS_SQL, &[]).await?)
        .iter()
        .map(|row| (row.get("oid"), read_collation(row)))
        .collect();
    let get_collation = |oid: u32| collations.get(&oid).map(|collation| collation.name.clone());
    let type_rows = load_type_rows(client).await?;
    let mut tables: HashMap<u32, TableSchema> = (client.query(TABLES_SQL, &[]).await?)
        .iter()
        .map(|row| (row.get("oid"), read_table(row)))
        .collect();

    let table_oids: Vec<u32> = tables.keys().copied().collect();
    for row in client.query(&add_settings(COLUMNS_SQL), &[&table_oids]).await? {
        let Some(table) = tables.get_mut(&row.get("table_oid")) else { continue };
        let value_type = resolve_type(&type_rows, row.get("atttypid"), row.get("atttypmod"));
        table.columns.push(ColumnSchema {
            opaque_type: resolve_other_type(&type_rows, row.get("atttypid"))
                .filter(|_| value_type.is_none()),
            generation: None,
            domain: find_domain(&type_rows, row.get("atttypid")),
            type_modifier: find_modifier(&type_rows, row.get("atttypid"), row.get("atttypmod")),
            name: row.get::<_, &str>("name").into(),
            value_type,
            type_name: row.get("type_name"),
            is_nullable: !row.get::<_, bool>("is_not_null"),
            collation: get_collation(row.get("attcollation")),
            default: read_default(&row),
            is_constrained_by_others: row.get("is_constrained_by_others"),
        });
    }
    for row in client.query(&add_settings(GENERATIONS_SQL), &[&table_oids]).await? {
        let columns =
            tables.get_mut(&row.get("table_oid")).into_iter().flat_map(|item| &mut item.columns);
        columns
            .filter(|column| &*column.name == row.get::<_, &str>("name"))
            .for_each(|column| column.generation = row.get("sql"));
    }
    for row in client.query(&add_settings(INDEXES_SQL), &[&table_oids]).await? {
        let Some(table) = tables.get_mut(&row.get("table_oid")) else { continue };
        let names: Vec<Option<&str>> = row.get("columns");
        let index = IndexSchema {
            columns: names.into_iter().map(|name| table.find_column(name?)).collect(),
            is_unique: row.get("is_unique"),
            predicate: row.get("predicate"),
            key_sql: row.get("key_sql"),
        };
        if index.is_unique && row.get("indisprimary") {
            table.primary_key = index.columns.iter().flatten().copied().collect();
        }
        table.indexes.push(index);
    }
    for row in client.query(FOREIGN_KEYS_SQL, &[&table_oids]).await? {
        let Some(table) = tables.get_mut(&row.get("table_oid")) else { continue };
        let columns = read_names(&row, "own_columns").into_iter();
        let keys = match row.get("is_validated") {
            true => &mut table.foreign_keys,
            false => &mut table.unvalidated_foreign_keys,
        };
        keys.push(ForeignKey {
            referenced_table: read_name(&row),
            columns: columns.zip(read_names(&row, "referenced_columns")).collect(),
        });
    }

    let types = type_rows.iter().filter(|(_, row)| matches!(row.get("kind"), "d" | "e"));
    let types = types.filter_map(|(&oid, row)| {
        let value_type = resolve_type(&type_rows, oid, -1)?;
        let collation = get_collation(row.get("typcollation"));
        let type_modifier = find_modifier(&type_rows, oid, -1);
        let is_domain = row.get::<_, &str>("kind") == "d";
        Some(NamedType { name: read_name(row), is_domain, value_type, collation, type_modifier })
    });
    let read_routine = |row: &tokio_postgres::Row| {
        let types =
            row.get::<_, Vec<u32>>("types").into_iter().map(|id| resolve_type(&type_rows, id, -1));
        crate::schema::RoutineSchema {
            name: QualifiedName::new(row.get("schema"), row.get("name")),
            arguments: row.get::<_, Vec<String>>("names").into_iter().zip(types).collect(),
            can_access_rows: row.get("can_access_rows"),
        }
    };
    let mut schema = Schema {
        routines: client.query(ROUTINES_SQL, &[]).await?.iter().map(read_routine).collect(),
        overloads: load_overloads(client).await?,
        probes: Default::default(),
        access: Default::default(),
        encoding: settings.get(0),
        search_path: settings.get::<_, Vec<&str>>(1).into_iter().map(Name::from).collect(),
        tables: tables.into_values().collect(),
        types: types.collect(),
        composite_types: type_rows
            .values()
            .filter(|row| row.get("is_composite"))
            .map(read_name)
            .collect(),
        collations: collations.into_values().collect(),
        policies: PolicySchema::load(client, None).await?,
    };
    schema.tables.sort_by(|left, right| left.name.cmp(&right.name));
    schema.types.sort_by(|left, right| left.name.cmp(&right.name));
    schema.composite_types.sort();
    schema.collations.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(schema)
}

async fn load_type_rows(client: &Client) -> Result<HashMap<u32, Row>, Error> {
    Ok(client.query(TYPES_SQL, &[]).await?.into_iter().map(|row| (row.get("oid"), row)).collect())
}

/// Reads the application's overloads, sorted by their identity.
pub async fn load_overloads(client: &Client) -> Result<Vec<Overload>, Error> {
    let rows = client.query(OVERLOADS_SQL, &[&SqlCall::CAST]).await?;
    let type_rows = if rows.is_empty() { HashMap::new() } else { load_type_rows(client).await? };
    let resolve_parameter_type = |oid: &u32| {
        let row = type_rows.get(oid)?;
        let value_type = match row.get("kind") {
            "e" => Some(Type::Enum(EnumType { name: read_name(row), labels: Vec::new() }.into())),
            _ => {
                resolve_type(&type_rows, *oid, -1).or_else(|| resolve_other_type(&type_rows, *oid))
            }
        };
        value_type.or_else(|| Some(Type::from_other_name(read_name(row))))
    };
    let read_overload = |row: &Row| {
        let type_ids: Vec<u32> = row.get("types");
        Overload {
            identity: row.get("identity"),
            schema: row.get("schema"),
            name: row.get("name"),
            parameter_types: type_ids.iter().map(resolve_parameter_type).collect(),
            has_domain: type_ids.iter().any(|&oid| find_domain(&type_rows, oid).is_some()),
        }
    };
    Ok(rows.iter().map(read_overload).collect())
}

/// The name of the type `oid`, if it is a domain or an array of one.
fn find_domain(type_rows: &HashMap<u32, Row>, oid: u32) -> Option<QualifiedName> {
    let row = type_rows.get(&oid)?;
    let has_domain =
        row.get::<_, &str>("kind") == "d" || find_domain(type_rows, row.get("element")).is_some();
    has_domain.then(|| read_name(row))
}

fn add_settings(sql: &str) -> String {
    sql.replace("{settings}", PRINT_SETTINGS_SQL)
}

fn read_name(row: &Row) -> QualifiedName {
    QualifiedName::new(row.get("schema"), row.get("name"))
}

fn read_names(row: &Row, column: &str) -> Vec<Name> {
    row.get::<_, Vec<&str>>(column).into_iter().map(Name::from).collect()
}

fn read_collation(row: &Row) -> CollationSchema {
    CollationSchema {
        name: read_name(row),
        provider: match row.get("provider") {
            "i" => CollationProvider::Icu,
            "b" => CollationProvider::Builtin,
            _ => CollationProvider::Libc,
        },
        locale: row.get("locale"),
        ctype: row.get("ctype"),
        is_deterministic: row.get("collisdeterministic"),
        has_rules: row.get("has_rules"),
    }
}

fn read_table(row: &Row) -> TableSchema {
    let kinds = [
        ("is_view", TableKind::View),
        ("is_foreign", TableKind::Foreign),
        ("is_unlogged", TableKind::Unlogged),
        ("relispartition", TableKind::Partition),
        ("is_parent", TableKind::InheritanceParent),
    ];
    TableSchema {
        name: read_name(row),
        kind: kinds.iter().find(|(flag, _)| row.get(flag)).map_or(TableKind::Table, |pair| pair.1),
        has_row_security: row.get("relrowsecurity"),
        columns: Vec::new(),
        primary_key: Vec::new(),
        indexes: Vec::new(),
        foreign_keys: Vec::new(),
        unvalidated_foreign_keys: Vec::new(),
    }
}

fn read_default(row: &Row) -> ColumnDefault {
    if row.get("is_generated") {
        ColumnDefault::Generated
    } else if row.get("is_identity") {
        ColumnDefault::Identity
    } else {
        row.get::<_, Option<String>>("default_sql")
            .map_or(ColumnDefault::None, ColumnDefault::Expression)
    }
}

/// The modifier of a time, an interval or a bit string, also in an array or through domains.
fn find_modifier(type_rows: &HashMap<u32, Row>, oid: u32, type_modifier: i32) -> Option<i32> {
    let row = type_rows.get(&oid)?;
    match (row.get("kind"), row.get("element")) {
        ("d", _) => find_modifier(type_rows, row.get("typbasetype"), row.get("typtypmod")),
        (_, 0u32) => {
            let value_type =
                Type::from_oid(oid, -1).or_else(|| resolve_other_type(type_rows, oid))?;
            // The type of a char(n) column has its length.
            let is_missing = has_type_modifier(&value_type) && !value_type.is_collatable();
            (is_missing && type_modifier >= 0).then_some(type_modifier)
        }
        (_, element) => find_modifier(type_rows, element, type_modifier),
    }
}

/// Returns `None` for a type without a binary form, whose values the change stream does not give.
fn resolve_other_type(type_rows: &HashMap<u32, Row>, oid: u32) -> Option<Type> {
    let row = type_rows.get(&oid)?;
    match row.get("kind") {
        "d" => resolve_other_type(type_rows, row.get("typbasetype")),
        _ => row.get::<_, bool>("has_binary_form").then(|| Type::from_other_name(read_name(row))),
    }
}

/// Returns `None` for a type that Muster does not support.
fn resolve_type(type_rows: &HashMap<u32, Row>, oid: u32, type_modifier: i32) -> Option<Type> {
    let row = type_rows.get(&oid)?;
    match (row.get("kind"), row.get("element")) {
        _ if row.get("has_custom_operations") => None,
        ("d", _) => resolve_type(type_rows, row.get("typbasetype"), row.get("typtypmod")),
        ("e", _) => {
            let labels = read_names(row, "labels");
            Some(Type::Enum(Arc::new(EnumType { name: read_name(row), labels })))
        }
        (_, 0u32) => Type::from_oid(oid, type_modifier)
            .or_else(|| resolve_other_type(type_rows, oid).filter(Type::is_citext)),
        // int2vector and oidvector are in the array category too.
        _ if !row.get::<_, &str>("name").starts_with('_') => None,
        (_, element) => match resolve_type(type_rows, element, type_modifier)? {
            Type::Array(_) => None,
            element_type => Some(Type::Array(Arc::new(element_type))),
        },
    }
}
