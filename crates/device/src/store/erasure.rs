//! Removes from the queue's file the rows that its writes have read.

use muster_overlay::MutationImages;

use super::Queue;
use super::damage::hash_bytes;
use super::schema_copy::save_schema_copy;
use super::wal::truncate_wal;
use crate::{Error, MutationId};

impl Queue {
    /// Removes the rows that the mutations up to `through_id` read, and every deleted byte from the
    /// free pages and the log of the file. Returns false if the disk has no room to rewrite the file,
    /// whose used pages may then still have deleted bytes in their gaps.
    pub fn wipe_images(&mut self, through_id: MutationId) -> Result<bool, Error> {
        self.connection.pragma_update(None, "secure_delete", true)?;
        let result = self.delete_images(through_id).and_then(|()| {
            match self
                .connection
                .execute_batch("VACUUM")
                .map_err(Error::from)
                .and_then(|()| truncate_wal(&self.connection))
            {
                Err(Error::StoreFull) => self.overwrite_free_pages().map(|()| false),
                result => result.map(|_| true),
            }
        });
        self.connection.pragma_update(None, "secure_delete", "FAST")?;
        // `VACUUM` moves the tables. After a failure, the next opening updates the copy.
        let _ = save_schema_copy(&self.connection);
        self.flush_log();
        result
    }

    fn delete_images(&mut self, through_id: MutationId) -> Result<(), Error> {
        self.connection.execute("DELETE FROM shown_writes WHERE shown_id <= ?", [through_id])?;
        self.rewrite_mutations(&format!("id <= {through_id}"), |connection, id| {
            let mut select = connection.prepare_cached("SELECT base_id FROM mutations WHERE id = ?")?;
            let images = MutationImages::create_empty(select.query_row([id], |row| row.get(0))?).to_bytes();
            let sql = "UPDATE mutations SET images = ?1, images_checksum = ?3 WHERE id = ?2 AND images <> ?1";
            connection.prepare_cached(sql)?.execute((&images, id, hash_bytes(&images)))
        })
    }

    /// Allocates every free page to a table of zeros, and frees it again.
    fn overwrite_free_pages(&mut self) -> Result<(), Error> {
        let connection = &self.connection;
        let execute = |sql| truncate_wal(connection).and_then(|_| Ok(connection.execute(sql, [])?));
        execute("CREATE TABLE IF NOT EXISTS zeros (bytes BLOB)")?;
        while execute(
            "INSERT INTO zeros SELECT zeroblob(min(freelist_count, 32) * page_size)
             FROM pragma_freelist_count, pragma_page_size WHERE freelist_count > 0",
        )? > 0
        {}
        while execute("DELETE FROM zeros WHERE rowid = (SELECT min(rowid) FROM zeros)")? > 0 {}
        execute("DROP TABLE zeros")?;
        truncate_wal(connection).map(drop)
    }
}
