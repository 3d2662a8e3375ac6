//! Keeps all clients from starting a program whose file this client could map to store.
//!
//! No request tells of an `mmap`, and stores could not be saved during a run. Writers do not heed this use, as most
//! such files are never mapped.

use shoal_proto::level::Level;
use shoal_proto::lock::UseMode;
use shoal_proto::meta::Query;
use shoal_proto::{Errno, FileId};
use tokio_util::task::AbortOnDropHandle;

use super::{Hold, Use};
use crate::{Client, File, OpenFlags};

const EXECUTE_BITS: u16 = 0o111;

impl File {
    /// For a handle that can be mapped for writing, before its open returns. `ETXTBSY` if the file runs by now.
    /// A start asks a file's creator anyway.
    pub async fn keep_from_running(&mut self) -> Result<(), Errno> {
        let (client, key) = (self.client.clone(), (self.id(), UseMode::Open));
        let is_program = !self.is_new() && self.attr().access.mode & EXECUTE_BITS != 0;
        if !is_program || !client.session().map().has_level(Level::SIX) {
            return Ok(());
        }
        let hold = Hold::new(&client, key, 0, Use::default);
        client.log_use(key).await?;
        let keeper = client.0.runtime.spawn(hold.keep_logged());
        self.open_hold = Some(AbortOnDropHandle::new(keeper));
        // A start may have come between the open and the hold.
        match client.open(&self.caller(), self.id(), OpenFlags::WRITE).await {
            Err(Errno::TextBusy) => Err(Errno::TextBusy),
            _ => Ok(()),
        }
    }

    /// Whether a client runs the file. If not, none starts it while this handle and a mapping's hold last.
    pub async fn is_running(&self) -> Result<bool, Errno> {
        // A start asks the session whether it has the file open to write.
        let binding = self.binding().await?;
        if !self.client.session().map().has_level(Level::SIX) {
            return Ok(false);
        }
        match binding.link().query(Query::Writable(self.id())).await {
            Err(Errno::TextBusy) => Ok(true),
            answer => answer.map(|_| false),
        }
    }
}

impl Hold {
    async fn keep_logged(self) {
        self.client.log_in_each_session(self.key).await
    }
}

impl Client {
    /// A session knows nothing of a handle that has lain idle since an eviction, but the handle's hold lasts.
    pub(crate) fn has_open_hold(&self, file: FileId) -> bool {
        self.0.uses.0.lock().contains_key(&(file, UseMode::Open))
    }

    pub(crate) fn disown_if_closed(&self, file: FileId) {
        if self.session().map().has_level(Level::SIX) {
            self.disown_if_unused((file, UseMode::Open));
        }
    }
}
