//! The programs that this node runs. The kernel refuses their writers on this node, and these holds on all others.

use fuser::FileHandle;
use parking_lot::Mutex;
use shoal_client::{Client, RunHold};
use shoal_proto::{Errno, FileId, HashMap, Rights};

use crate::convert;
use crate::dispatch::Opened;

/// By the handle that `execve` opened, which the kernel keeps until the program and its forks have exited.
#[derive(Default)]
pub struct RunningPrograms(Mutex<HashMap<FileHandle, RunHold>>);

impl RunningPrograms {
    /// Runs `open`. If that is an `execve`'s, the hold comes first, so the file cannot change after the open.
    pub async fn around_open(
        &self,
        client: &Client,
        file: FileId,
        flags: i32,
        open: impl Future<Output = Result<Opened, Errno>>,
    ) -> Result<Opened, Errno> {
        let hold = match convert::open_flags(flags).rights == Rights::EXECUTE {
            true => Some(Box::pin(client.hold_program(file)).await?),
            false => None,
        };
        let opened = open.await?;
        if let Some(hold) = hold {
            self.0.lock().insert(opened.handle, hold);
        }
        Ok(opened)
    }

    pub fn release(&self, handle: FileHandle) {
        let _hold = self.0.lock().remove(&handle);
    }
}
