//! A pack that its keeper is bound to empty, since most of its files are deleted.

use futures_util::future::try_join_all;
use shoal_client::{Client, File, OpenFlags};
use shoal_proto::{Caller, Errno};

use crate::{audit, job};

const FILES: u8 = 20;
/// The first so many files stay. Each is full of its number.
pub const SURVIVORS: u8 = 6;
pub const FILE_BYTES: usize = 70_000;

/// A file's path, and what it should hold.
pub type Expected = (String, Vec<u8>);

/// Named as the job's directories are, so that it is no part of the model.
pub fn file(nth: u8) -> Expected {
    (format!("/{}packed-{nth}", job::PREFIX), vec![nth; FILE_BYTES])
}

/// Which files share a pack depends on timing, so this writes them until the audit finds a sparse one.
pub async fn make(client: &Client) -> Result<(), Errno> {
    loop {
        write_and_delete_most(client).await?;
        if audit::sparse_pack(client).await.is_ok_and(|found| found.is_some()) {
            return Ok(());
        }
        for (path, _) in (0..SURVIVORS).map(file) {
            client.paths(&Caller::root()).unlink(path).await?;
        }
    }
}

pub async fn write_and_delete_most(client: &Client) -> Result<(), Errno> {
    let (root, mut files) = (Caller::root(), Vec::new());
    let paths = client.paths(&root);
    for (path, bytes) in (0..FILES).map(file) {
        let file = paths.open(path, OpenFlags::WRITE.create_new(0o644)).await?;
        file.write(0, &bytes).await?;
        files.push(file);
    }
    client.session().suspect_congestion();
    try_join_all(files.into_iter().map(File::close)).await?;
    try_join_all((SURVIVORS..FILES).map(|nth| paths.unlink(file(nth).0))).await.map(drop)
}

pub async fn assert_holds(client: &Client, (path, bytes): &Expected) -> Result<(), Errno> {
    for flags in [crate::perform::DIRECT_READ, OpenFlags::READ] {
        let file = client.paths(&Caller::root()).open(path, flags).await?;
        assert!(file.read(0, 2 * FILE_BYTES).await? == bytes, "{path} is wrong");
        file.close().await?;
    }
    Ok(())
}

pub async fn assert_survivors(client: &Client) {
    for survivor in (0..SURVIVORS).map(file) {
        assert_eq!(assert_holds(client, &survivor).await, Ok(()));
    }
}
