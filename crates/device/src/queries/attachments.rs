//! The queries that give the device the right to an attachment.

use foldhash::HashSet;
use muster_plan::{AttachmentColumn, AttachmentHash};
use muster_protocol::QueryReference;

use super::Queries;

/// A query that selects an attachment column.
pub(crate) struct AttachmentSource {
    query: QueryReference,
    /// `None` for a large set, which is not searched.
    hashes: Option<HashSet<AttachmentHash>>,
}

impl Queries {
    pub fn get_attachment_columns(&self) -> &[AttachmentColumn] {
        self.get_catalog().map_or(&[], |catalog| &catalog.attachment_columns)
    }

    /// The lists that show `hash`, and then the large sets that may. Only a node decides. The first
    /// call fills `sources`, so that a request for many hashes reads each list once.
    pub fn find_attachment_queries(
        &mut self,
        hash: AttachmentHash,
        sources: &mut Option<Vec<AttachmentSource>>,
    ) -> Vec<QueryReference> {
        let sources = sources.get_or_insert_with(|| self.list_attachment_sources()).iter();
        let sources = sources
            .filter(|source| source.hashes.as_ref().is_none_or(|hashes| hashes.contains(&hash)));
        sources.map(|source| source.query.clone()).collect()
    }

    fn list_attachment_sources(&mut self) -> Vec<AttachmentSource> {
        let columns = self.get_attachment_columns();
        let mut candidates = Vec::from_iter(self.by_id.iter().filter_map(|(&id, query)| {
            let confirmed = query.confirmed.as_ref()?;
            // The node may no longer serve the plan of the stored rows.
            let binding = query.target.as_ref().unwrap_or(&confirmed.binding);
            let has_hashes = !binding.plan.list_attachment_fields(columns).is_empty();
            has_hashes.then(|| (confirmed.set.is_some(), id, binding.clone()))
        }));
        candidates.sort_by_key(|(is_set, ..)| *is_set);
        let sources = candidates.into_iter().map(|(is_set, id, binding)| AttachmentSource {
            query: QueryReference {
                definition: binding.plan.id,
                arguments: binding.encode_arguments(),
            },
            hashes: (!is_set).then(|| {
                let mut hashes = HashSet::default();
                for row in self.get_membership_rows(id).iter_rows() {
                    hashes.extend(row.read_values().iter().filter_map(AttachmentHash::from_value));
                }
                hashes
            }),
        });
        sources.collect()
    }
}
