//! What a deployment does with the old versions of the definitions that it removes or may narrow.

use anyhow::ensure;
use muster_catalog::AccessDeclarations;
use muster_plan::{Catalog, DefinitionId};
use muster_postgres::{Client, Decision, DefinitionStates, OutdatedDefinition};

#[derive(clap::Args)]
pub struct DecisionArguments {
    /// Go on serving the old versions of these definitions, which the deployment removes or may narrow.
    /// Without names: of all that --retire-old does not name. A name also resumes a suspended version.
    #[arg(long, value_name = "NAME,...", num_args = 0..=1, require_equals = true)]
    #[arg(value_delimiter = ',')]
    keep_old: Option<Vec<String>>,
    /// Stop serving the old versions of these definitions. In installed applications, such a query
    /// shows an error, and such a write is rejected and reported. Without names: of all that are
    /// not kept.
    #[arg(long, value_name = "NAME,...", num_args = 0..=1, require_equals = true)]
    #[arg(value_delimiter = ',')]
    retire_old: Option<Vec<String>>,
    /// Also retires a query that may be unchanged, without its name.
    #[arg(skip)]
    retires_all: bool,
}

impl DecisionArguments {
    pub fn retire_all() -> Self {
        Self { keep_old: None, retire_old: Some(Vec::new()), retires_all: true }
    }

    /// Fails unless every outdated definition has a decision, now or from an earlier deployment.
    pub async fn make_decisions(
        &self,
        client: &Client,
        catalog: &Catalog,
        access: &AccessDeclarations,
    ) -> anyhow::Result<Vec<(DefinitionId, Decision)>> {
        let states = DefinitionStates::load_for_deployment(client, access).await?;
        let retired_names = self.retire_old.as_deref().unwrap_or_default();
        let outdated = states.list_outdated_definitions(client, catalog, retired_names).await?;
        self.check_names(catalog, &states)?;
        for name in
            retired_names.iter().filter(|name| outdated.iter().all(|old| *old.name != ***name))
        {
            let is_derived = catalog.find_query(name).is_some_and(|plan| plan.parent.is_some())
                || catalog
                    .find_composed_query(name)
                    .is_some_and(|query| query.find_parent_name().is_some());
            ensure!(
                !is_derived,
                "--retire-old cannot retire {name}, because devices compute it from the rows of another query. \
                 Change and retire that query. Nothing was deployed."
            );
            eprintln!("no node serves an old version of {name}, so there is none to retire");
        }
        let (mut decisions, mut problems) = (Vec::new(), Vec::new());
        for definition in &outdated {
            let name = &definition.name;
            let is_named = self.keep_old.iter().flatten().any(|candidate| **candidate == **name);
            let can_resume = is_named || definition.is_exempted;
            let hint = format!("If it is safe, --keep-old={name} resumes it");
            let is_unchanged =
                catalog.mutations.iter().any(|mutation| mutation.id == definition.id);
            let needs_name = definition.may_be_unchanged
                && !self.retires_all
                && self.retire_old.as_ref().is_some_and(Vec::is_empty);
            match (self.find_decision(definition), &definition.suspension) {
                (Some(Decision::Retire), _) if needs_name => problems.push(format!(
                    "  {name}: the upgrade of Muster may have changed its plan. Add --keep-old={name} \
                     if its SQL is the same, or else --retire-old={name}"
                )),
                (Some(Decision::Retire), _) if !is_unchanged => {
                    eprintln!("retiring the old version of {name}");
                    decisions.push((definition.id, Decision::Retire));
                }
                // A suspended query is not served, and nothing waits for it.
                (_, Some(reason)) if definition.is_query && !can_resume => {
                    eprintln!("the old version of {name} stays suspended: {reason}. {hint}");
                }
                (Some(_), Some(reason)) if can_resume => {
                    eprintln!("resuming the old version of {name}, although {reason}");
                    decisions.push((definition.id, Decision::Resume));
                }
                (_, Some(reason)) if !can_resume => problems.push(format!(
                    "  {name}: its old version cannot be kept, and its queued writes wait: {reason}. {hint}"
                )),
                (Some(decision), _) => decisions.push((definition.id, decision)),
                (None, _) => problems.push(format!("  {name}: {}", definition.change)),
            }
        }
        problems.sort();
        problems.dedup();
        ensure!(
            problems.is_empty(),
            "installed applications can still use the old versions of these definitions:\n{}\n\
             Add --retire-old if the change takes access away, or --keep-old to go on serving them. \
             Both take names, as in --keep-old=NAME,NAME. Nothing was deployed.",
            problems.join("\n")
        );
        Ok(decisions)
    }

    fn list_options(&self) -> impl Iterator<Item = (&[String], Decision)> {
        let options = [(&self.keep_old, Decision::Keep), (&self.retire_old, Decision::Retire)];
        options.into_iter().filter_map(|(names, decision)| Some((names.as_deref()?, decision)))
    }

    fn check_names(&self, catalog: &Catalog, states: &DefinitionStates) -> anyhow::Result<()> {
        if let (Some(kept), Some(retired)) = (&self.keep_old, &self.retire_old) {
            ensure!(
                kept != retired && !kept.iter().any(|name| retired.contains(name)),
                "--keep-old and --retire-old must name different definitions"
            );
        }
        for name in self.list_options().flat_map(|(names, _)| names) {
            ensure!(
                catalog.has_query(name)
                    || catalog.find_mutation(name).is_some()
                    || states.has_name(name),
                "no definition is named {name:?}"
            );
        }
        Ok(())
    }

    /// A name wins over an earlier decision, which wins over an option without names.
    fn find_decision(&self, definition: &OutdatedDefinition) -> Option<Decision> {
        let find_option = |is_match: &dyn Fn(&[String]) -> bool| {
            self.list_options().find(|(names, _)| is_match(names)).map(|(_, decision)| decision)
        };
        let is_kept = definition.is_kept && definition.suspension.is_none();
        find_option(&|names| names.iter().any(|name| **name == *definition.name))
            .or(is_kept.then_some(Decision::Keep))
            .or(find_option(&<[String]>::is_empty))
    }
}
