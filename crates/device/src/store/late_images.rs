//! Adds to a stored mutation the rows that its statements have found since it was made.

use muster_overlay::LateImages;

use super::Queue;
use super::damage::hash_bytes;
use super::queue::read_mutations;
use crate::{Error, MutationId};

/// The images of a mutation are rewritten whole, so they grow only up to this size.
const IMAGES_SIZE_MAX: usize = 2 << 20;

impl Queue {
    pub fn save_late_images(&mut self, images: Vec<(MutationId, LateImages)>) -> Result<(), Error> {
        if images.is_empty() {
            return Ok(());
        }
        let transaction = self.connection.transaction()?;
        for (id, late_images) in images {
            let stored = read_mutations(&transaction, &mut self.plans, id..=id)?.pop();
            let Some(mut stored) = stored.filter(|stored| !stored.is_damaged) else { continue };
            stored.images.late_images = late_images;
            let bytes = stored.images.to_bytes();
            if bytes.len() <= IMAGES_SIZE_MAX {
                let sql = "UPDATE mutations SET images = ?, images_checksum = ? WHERE id = ?";
                transaction.execute(sql, (&bytes, hash_bytes(&bytes), id))?;
            }
        }
        transaction.commit()?;
        self.flush_log();
        Ok(())
    }
}
