//! The queries that give the device the right to an attachment.

use muster_plan::{AttachmentColumn, AttachmentHash, Value};
use muster_protocol::{ATTACHMENT_QUERY_COUNT_MAX, QueryReference};

use super::Queries;

impl Queries {
    pub fn get_attachment_columns(&self) -> &[AttachmentColumn] {
        self.get_catalog().map_or(&[], |catalog| &catalog.attachment_columns)
    }

    /// The lists that show `hash`, and then the large sets that may. Only a node decides.
    pub fn find_attachment_queries(&mut self, hash: AttachmentHash) -> Vec<QueryReference> {
        let columns = self.get_attachment_columns();
        let candidates = Vec::from_iter(self.by_id.iter().filter_map(|(&id, query)| {
            let confirmed = query.confirmed.as_ref()?;
            // The node may no longer serve the plan of the stored rows.
            let binding = query.target.as_ref().unwrap_or(&confirmed.binding);
            let has_hashes = !binding.plan.list_attachment_fields(columns).is_empty();
            has_hashes.then(|| (confirmed.set.is_some(), id, binding.clone()))
        }));
        let (sets, lists): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|(is_set, ..)| *is_set);
        let value = Value::Text(hash.to_string().into());
        let lists = lists.into_iter().filter(|(_, id, _)| {
            self.get_membership_rows(*id).iter_rows().any(|row| row.read_values().contains(&value))
        });
        let bindings =
            lists.chain(sets).take(ATTACHMENT_QUERY_COUNT_MAX).map(|(.., binding)| binding);
        bindings
            .map(|binding| QueryReference {
                definition: binding.plan.id,
                arguments: binding.encode_arguments(),
            })
            .collect()
    }
}
