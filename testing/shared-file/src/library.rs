//! Makes the calls through the client library.

use shoal_client::{Client, File, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::meta::SetAttr;
use shoal_proto::{Caller, Errno};

use crate::cells::{fill, identify};
use crate::{Answer, Op};

pub struct LibraryDescriptor<'a> {
    client: &'a Client,
    path: &'a str,
    cell_bytes: u64,
    file: Option<File>,
    /// The owner of a lock that it takes and ends in place of each sync. That promises as much.
    pub locker: Option<u64>,
}

impl<'a> LibraryDescriptor<'a> {
    /// It is not open yet.
    pub fn new(client: &'a Client, path: &'a str, cell_bytes: u64) -> Self {
        Self { client, path, cell_bytes, file: None, locker: None }
    }

    pub async fn call(&mut self, op: Op) -> Result<Answer, Errno> {
        let (mut answer, unit) = (Answer::default(), self.cell_bytes);
        let file = self.file.as_ref().ok_or(Errno::BadHandle);
        match op {
            Op::Open { writes } => {
                let flags =
                    if writes { OpenFlags::READ_WRITE.create(0o644) } else { OpenFlags::READ };
                self.file = Some(self.client.paths(&Caller::root()).open(self.path, flags).await?);
            }
            Op::Close => self.file.take().ok_or(Errno::BadHandle)?.close().await?,
            Op::Write { first, len, stamp } => {
                file?.write(first * unit, &fill(stamp, len, unit)).await?;
            }
            Op::Append { len, stamp } => {
                answer.bytes = Some(file?.append(&fill(stamp, len, unit)).await?);
            }
            Op::Punch { first, len } => file?.punch(first * unit, len * unit).await?,
            Op::Truncate { len } => {
                file?.set_attr(SetAttr { size: Some(len * unit), ..SetAttr::default() }).await?;
            }
            Op::Sync if let Some(owner) = self.locker => {
                for mode in [LockMode::Shared, LockMode::Unlocked] {
                    let family = LockFamily::Flock;
                    file?
                        .try_lock(FileLock {
                            family,
                            mode,
                            owner,
                            pid: 1,
                            first: 0,
                            last: u64::MAX,
                        })
                        .await?;
                }
            }
            Op::Sync => file?.sync().await?,
            Op::Size => answer.bytes = Some(file?.stat().await?.size),
            Op::Read { first, len } => {
                let bytes = file?.read(first * unit, (len * unit) as usize).await?;
                answer.cells = identify(&bytes, unit);
            }
        }
        Ok(answer)
    }
}
