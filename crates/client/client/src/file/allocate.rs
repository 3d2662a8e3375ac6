//! Tells an `fallocate` whether there is room for the growth that it asks for. Nothing sets that room aside.

use std::ops::Range;

use shoal_proto::Errno;
use shoal_proto::data::MAX_FILE_BYTES;

use super::File;

impl File {
    /// Gives `EDQUOT` or `ENOSPC` if those of `bytes` that lie past the file's end could not be written now.
    pub async fn check_room(&self, bytes: Range<u64>) -> Result<(), Errno> {
        if bytes.end > MAX_FILE_BYTES {
            return Err(Errno::TooLarge);
        }
        if self.check_growth(&bytes).await.is_ok() {
            return Ok(());
        }
        // Other clients may have made the file longer already.
        self.ask_writers().await?;
        self.check_growth(&bytes).await
    }

    async fn check_growth(&self, bytes: &Range<u64>) -> Result<(), Errno> {
        let binding = self.binding().await?;
        let growth = bytes.end.saturating_sub(self.size().max(bytes.start));
        if growth == 0 {
            return Ok(());
        }
        if !binding.inode.has_room(growth) {
            binding.inode.room_after(&binding.permit, growth, bytes.end).await?;
        }
        self.client.may_have_space(growth).await.then_some(()).ok_or(Errno::NoSpace)
    }
}
