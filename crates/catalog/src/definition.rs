//! A definition whose statements are parsed.

use std::collections::BTreeSet;

use muster_plan::{Parameter, QualifiedName, Type};
use sqlparser::tokenizer::Token;

use crate::access::{Access, AccessRules, check_row_security};
use crate::annotations::{
    AFTER_RESTORE, Annotations, ELSE_REJECT, NO_VERSION, ROWS, SHARED_TRANSACTION,
};
use crate::binder::Relation;
use crate::diagnostic::{Problem, Result};
use crate::source::{DefinitionSource, StatementText, split_statements};
use crate::syntax::{Select, Statement, parse_statement};

const CLAIM_PREFIX: &str = "auth_";
const STATEMENT_COUNT_MAX: usize = 100;

type StatementReplacer<'a> = &'a dyn Fn(StatementText, usize) -> Result<Vec<StatementText>>;

#[derive(Clone)]
pub(crate) struct ParsedDefinition {
    pub source: DefinitionSource,
    pub annotations: Annotations,
    /// At least one.
    pub statements: Vec<(StatementText, Statement)>,
    /// With the prefix of claims.
    pub parameter_names: Vec<String>,
    pub is_mutation: bool,
    pub access_rules: AccessRules,
    /// See [`Access::policy_tables`].
    pub policy_tables: Vec<QualifiedName>,
    /// The indexes of the parameters that are read as PostgreSQL reads a token.
    pub policy_claims: Vec<usize>,
    /// See [`Access::policy_claims`].
    pub claims_in_policies: Vec<usize>,
}

impl ParsedDefinition {
    /// The definition's own parameters are numbered after `parameter_names`.
    pub fn parse(source: &DefinitionSource, parameter_names: Vec<String>) -> Result<Self> {
        Self::parse_with(source, parameter_names, parse_statement, &|text, _| Ok(vec![text]))
    }

    /// Like [`Self::parse`]. `replace` gets each statement and the number of parameters.
    pub fn parse_replaced(source: &DefinitionSource, replace: StatementReplacer) -> Result<Self> {
        Self::parse_with(source, Vec::new(), parse_statement, replace)
    }

    /// Leaves the statement of a query to PostgreSQL, so that its tree is empty. Returns `None` unless it has
    /// exactly one, which begins as a SELECT can.
    pub fn tokenize_query(source: &DefinitionSource) -> Option<Self> {
        let definition = Self::parse_with(
            source,
            Vec::new(),
            |_| Ok(Statement::Select(Select::default())),
            &|text, _| Ok(vec![text]),
        )
        .ok()?;
        let [(text, _)] = definition.statements.as_slice() else { return None };
        ["select ", "with ", "(", "table "]
            .iter()
            .any(|start| text.sql.starts_with(start))
            .then_some(definition)
    }

    fn parse_with(
        source: &DefinitionSource,
        mut parameter_names: Vec<String>,
        parse_statement: fn(&mut StatementText) -> Result<Statement>,
        replace: StatementReplacer,
    ) -> Result<Self> {
        let is_name_character =
            |character: char| character.is_ascii_alphanumeric() || character == '_';
        if !(1..=63).contains(&source.name.len())
            || !source.name.chars().all(is_name_character)
            || source.name.starts_with(|first: char| first.is_ascii_digit())
        {
            let message = format!("\"{}\" is not a valid name", source.name.escape_debug());
            let fix =
                "use 1 to 63 ASCII letters, digits and underscores, not starting with a digit";
            return Err(Problem::new(source.line, message, fix));
        }
        let annotations = Annotations::parse(source)?;
        let texts = split_statements(&source.sql, source.line, &mut parameter_names)?;
        let replaced = texts.into_iter().map(|text| replace(text, parameter_names.len()));
        let texts = replaced.collect::<Result<Vec<_>>>()?.concat();
        if !(1..=STATEMENT_COUNT_MAX).contains(&texts.len()) {
            let message = format!("the definition has {} statements", texts.len());
            let fix = format!("write 1 to {STATEMENT_COUNT_MAX} statements after its name");
            return Err(Problem::new(source.line, message, fix));
        }
        let parse = |mut text| parse_statement(&mut text).map(|statement| (text, statement));
        let statements = texts.into_iter().map(parse).collect::<Result<_>>()?;
        Ok(Self {
            source: source.clone(),
            annotations,
            statements,
            parameter_names,
            is_mutation: false,
            access_rules: AccessRules::default(),
            policy_tables: Vec::new(),
            policy_claims: Vec::new(),
            claims_in_policies: Vec::new(),
        })
    }

    /// Returns the only statement of a query.
    pub fn get_select(&self) -> Result<&Select> {
        match self.statements.as_slice() {
            [(_, Statement::Select(select))] => Ok(select),
            statements => {
                let line = statements[statements.len() - 1].0.get_line(0);
                let fix =
                    "give each SELECT its own \"-- name:\" line; writes belong in mutations.sql";
                Err(Problem::new(line, "a query must be exactly one SELECT statement", fix))
            }
        }
    }

    /// The statement that begins after `line`, unless another one has a token on that line or around it.
    pub fn find_statement_after(&self, line: usize) -> Option<usize> {
        let index =
            self.statements.iter().position(|(text, _)| text.get_line(usize::MAX) >= line)?;
        (self.statements[index].0.get_line(0) > line).then_some(index)
    }

    pub fn get_access(&self) -> Access<'_> {
        let names = self.parameter_names.iter().enumerate();
        let claims =
            names.filter_map(|(index, item)| Some((index, get_claim_name(item)?.into()))).collect();
        Access {
            annotations: &self.annotations,
            claims,
            policy_tables: &self.policy_tables,
            policy_claims: &self.claims_in_policies,
            rules: self.access_rules,
            is_under_role: self.annotations.role.is_some() && self.is_mutation,
        }
    }

    /// Checks the annotations against `relations`, the tables of all statements. Returns the tables
    /// whose policies the definition replaces.
    pub fn check_annotations(&self, relations: &[&Relation]) -> Result<Vec<QualifiedName>> {
        self.annotations.check_names(relations)?;
        let is_query = !self.is_mutation;
        let counts = self.annotations.row_counts.iter().map(|row_count| (ROWS, row_count.0));
        let codes = self.annotations.rejection_codes.iter().map(|code| (ELSE_REJECT, code.0));
        for (key, line) in counts.chain(codes) {
            let index = self.find_statement_after(line).filter(|_| !is_query);
            if index.is_none_or(|index| matches!(self.statements[index].1, Statement::Call(_))) {
                let fix =
                    "put it on its own line before a mutation's INSERT, UPDATE, DELETE or SELECT";
                return Err(Problem::new(line, format!("\"-- {key}:\" has no effect here"), fix));
            }
        }
        for (key, line) in [
            (AFTER_RESTORE, self.annotations.after_restore_line),
            (SHARED_TRANSACTION, self.annotations.shared_functions.find_first_line()),
            (NO_VERSION, self.annotations.versionless_functions.find_first_line()),
        ] {
            if let Some(line) = line.filter(|_| is_query) {
                let message = format!("\"-- {key}:\" has no effect on a query");
                return Err(Problem::new(line, message, "put it before the SQL of a mutation"));
            }
        }
        check_row_security(&self.annotations, relations)?;
        let replaced = relations
            .iter()
            .filter(|relation| self.annotations.replaced_policies.has_table(relation));
        Ok(BTreeSet::from_iter(replaced.map(|replaced| replaced.table.name.clone()))
            .into_iter()
            .collect())
    }

    pub fn create_parameters(&self, types: &[Option<Type>]) -> Result<Vec<Parameter>> {
        let create_parameter = |(index, name): (usize, &String)| {
            let value_type = types[index].clone().ok_or_else(|| {
                let message = format!("the type of :{name} does not follow from its use");
                let fix = format!("write CAST(:{name} AS type), and pass a type that Muster lacks as :{name}::text::type");
                Problem::new(self.find_parameter_line(index), message, fix)
            })?;
            let claim_name = get_claim_name(name);
            if let Some(claim) =
                claim_name.filter(|claim_name| muster_plan::ISSUANCE_CLAIMS.contains(claim_name))
            {
                let message =
                    format!("the claim {claim} changes with each token, so devices do not keep it");
                let fix = "have the issuer add the value under another name";
                return Err(Problem::new(self.find_parameter_line(index), message, fix));
            }
            let is_claim = claim_name.is_some();
            let has_literal_dots = name.contains('.') && self.policy_claims.contains(&index);
            Ok(Parameter {
                name: claim_name.unwrap_or(name).into(),
                value_type,
                is_claim,
                has_literal_dots,
                device_value: None,
            })
        };
        self.parameter_names.iter().enumerate().map(create_parameter).collect()
    }

    fn find_parameter_line(&self, index: usize) -> usize {
        let placeholder = Token::Placeholder(format!("${}", index + 1));
        let mut tokens = self.statements.iter().flat_map(|(text, _)| &text.tokens);
        let token = tokens.find(|token| token.token == placeholder);
        token.map_or(self.source.line, |token| token.span.start.line as usize)
    }
}

/// The prefix matches in any letter case, so a device can never supply what looks like a claim.
fn get_claim_name(parameter_name: &str) -> Option<&str> {
    let (prefix, name) = parameter_name.split_at_checked(CLAIM_PREFIX.len())?;
    prefix.eq_ignore_ascii_case(CLAIM_PREFIX).then_some(name)
}
