//! The tree that a command searches or changes.
//!
//! The tree's owner may change it meanwhile, and may mean harm. So a path is only ever printed: the
//! top is found once and [held](Held), and all else is reached from it.

mod crawl;
mod found;
mod held;
mod missed;
mod removal;

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use anyhow::Context;
pub use crawl::facts as facts_of;
pub use found::Found;
use futures_util::stream::{self, LocalBoxStream, StreamExt};
pub use held::{Held, path_of, unless_gone};
pub use missed::Missed;
pub use removal::{Batch, Outcome, Remover};
use shoal_client::{Budget, ListingMemory};
use shoal_scan::ioctl::Pages;
pub use shoal_scan::{Facts, Item, Listing, Options};
use shoal_scan::{Scan, Tree};
use tokio::sync::mpsc;

use crate::reach::{self, Place};

/// How many listings the thread that reads from a daemon may be ahead.
const LISTINGS_AHEAD: usize = 4;
/// Without a mount, a directory's names beyond so many bytes wait on the local disk.
const LISTING_BYTES: usize = 64 << 20;

pub type Listings = LocalBoxStream<'static, Listing>;

/// Runs `work` on the top of a tree, on a scan of the rest, and on the tree if it is on a mount.
pub fn search<T>(
    Place { path, config }: &Place,
    options: Options,
    work: impl AsyncFnOnce(&Arc<Item>, Listings, Option<&Held>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let shown = || path.display().to_string();
    let Some(config) = config else {
        let tree = Held::open(path).with_context(shown)?;
        return reach::block_on(work(&tree.top, tree.scan(options), Some(&tree)));
    };
    reach::with_client(config, async |client, caller| {
        let attr = client.paths(caller).stat(path.as_os_str().as_bytes()).await;
        let attr = attr.with_context(shown)?;
        let (entry, facts) = (attr.entry(), Some(Facts::from(&attr)));
        let top = Arc::new(Item { parent: None, name: path.into(), entry, facts });
        let memory =
            ListingMemory::overflowing(Budget::unlimited(), LISTING_BYTES, Budget::unlimited());
        // A scan of what is no directory finds nothing.
        let listings = Scan::new(client, caller, &memory, entry.file, options).listings(&top);
        work(&top, listings.boxed_local(), None).await
    })
}

impl Held {
    /// All that is below the top. The mount's daemon scans it, unless it cannot
    /// rule out that other mounts cover a part of the tree.
    pub fn scan(&self, options: Options) -> Listings {
        self.scan_by_daemon(options).unwrap_or_else(|| self.crawl_all(options).boxed_local())
    }

    fn scan_by_daemon(&self, options: Options) -> Option<Listings> {
        let dir = self.top.is_directory().then(|| File::open(path_of(self.top_file())))?;
        let mut pages = Pages::begin(dir.ok()?, options).ok()?;
        let (top, (sender, mut listings)) = (self.top.clone(), mpsc::channel(LISTINGS_AHEAD));
        std::thread::spawn(move || {
            let mut tree = Tree::new(&top);
            let mut place = |page| tree.place(page).ok_or(io::ErrorKind::InvalidData.into());
            while let Some(page) = pages.read().transpose() {
                let listing = page.and_then(&mut place);
                let has_failed = listing.is_err();
                let failure = |error| Listing { dir: top.clone(), depth: 0, children: Err(error) };
                if sender.blocking_send(listing.unwrap_or_else(failure)).is_err() || has_failed {
                    break;
                }
            }
        });
        Some(stream::poll_fn(move |cx| listings.poll_recv(cx)).boxed_local())
    }
}

/// `None` if the directory could not be read, which is said.
pub fn children_or_complain(listing: Listing) -> Option<Vec<Arc<Item>>> {
    listing.children.inspect_err(|error| complain(&listing.dir, error)).ok()
}

pub fn complain(item: &Item, error: &io::Error) {
    eprintln!("shoal: {}: {error}", escaped(item));
}

/// Its path on one line.
pub fn escaped(item: &Item) -> String {
    crate::output::escaped(&item.path())
}
