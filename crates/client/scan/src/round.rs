//! One round of a scan: a request to each shard for names, and then for the inodes that are elsewhere.

use std::collections::BTreeMap;

use futures_util::future::{join_all, try_join_all};
use shoal_client::{Attributes, Client, Listing, ListingMemory};
use shoal_proto::meta::{Answer, Listed, PAGE_ITEMS, Query};
use shoal_proto::scan::{Cursor, ScanNames, StripePage};
use shoal_proto::{Attr, Caller, Errno, FileId, HashMap, Name, ShardId, Stripes};

/// How many names of a snapshot get their attributes at once.
const SNAPSHOT_NAMES: usize = 16 * PAGE_ITEMS;

/// What a round has done for one directory.
#[derive(Debug, PartialEq)]
pub enum Progress {
    /// `after` is where to go on from, if there may be more.
    Read {
        names: Vec<Listed>,
        after: Option<Name>,
    },
    /// It did not fit into the answer, or has these stripes now.
    Retry(Stripes),
    Failed(Errno),
}

type Answered = Result<StripePage, Errno>;

/// A directory that is read from a listing. Its pages would each be of another instant, and a rename between two
/// would hide a file or show it twice.
pub struct Snapshot {
    memory: ListingMemory,
    listing: Option<Listing>,
}

impl Snapshot {
    pub fn new(memory: &ListingMemory) -> Self {
        Self { memory: memory.clone(), listing: None }
    }
}

pub struct Reader {
    client: Client,
    caller: Caller,
    with_attrs: bool,
    is_inspection: bool,
}

impl Reader {
    pub fn new(client: &Client, caller: &Caller, with_attrs: bool) -> Self {
        Self { client: client.clone(), caller: caller.clone(), with_attrs, is_inspection: false }
    }

    pub fn inspector(client: &Client) -> Self {
        Self { is_inspection: true, ..Self::new(client, &Caller::root(), false) }
    }

    pub fn shards(&self) -> usize {
        self.client.map().shards.len().max(1)
    }

    /// The first cursor always moves, fails or learns its stripes.
    pub async fn read(&self, cursors: &[&Cursor]) -> Vec<Progress> {
        let mut requests = BTreeMap::<ShardId, Vec<Cursor>>::new();
        for &cursor in cursors {
            for shard in cursor.stripes.shards(cursor.dir) {
                requests.entry(shard).or_default().push(cursor.clone());
            }
        }
        let answers = requests.into_iter().map(|(shard, cursors)| async move {
            let count = cursors.len();
            let pages = self.names(shard, cursors).await;
            (shard, pages.unwrap_or_else(|errno| vec![Err(errno); count]).into_iter())
        });
        let mut answers = BTreeMap::from_iter(join_all(answers).await);
        let mut round = Vec::from_iter(cursors.iter().map(|cursor| {
            let pages = cursor.stripes.shards(cursor.dir).map(|it| answers.get_mut(&it)?.next());
            merge(cursor.stripes, pages.collect())
        }));
        if self.with_attrs {
            self.complete(cursors, &mut round).await;
        }
        round
    }

    async fn names(&self, shard: ShardId, cursors: Vec<Cursor>) -> Result<Vec<Answered>, Errno> {
        let Self { with_attrs, is_inspection, .. } = *self;
        let query = Query::ScanNames(ScanNames { cursors, with_attrs, is_inspection });
        match self.client.query(shard, &self.caller, query).await? {
            Answer::Scanned(pages) if !pages.is_empty() => Ok(pages),
            _ => Err(Errno::Io),
        }
    }

    /// The next names of a snapshot of the cursor's directory, which the first call takes.
    pub async fn read_snapshot(&self, cursor: &Cursor, snapshot: &mut Snapshot) -> Progress {
        let mut round = match self.next_names(cursor.dir, snapshot).await {
            Ok(names) => {
                let after = names.get(SNAPSHOT_NAMES - 1).map(|it| it.name.clone());
                [Progress::Read { names, after }]
            }
            Err(errno) => return Progress::Failed(errno),
        };
        if self.with_attrs {
            self.complete(&[cursor], &mut round).await;
        }
        let [progress] = round;
        progress
    }

    async fn next_names(&self, dir: FileId, snapshot: &mut Snapshot) -> Result<Vec<Listed>, Errno> {
        let (Self { client, caller, .. }, mut names) = (self, Vec::new());
        let listing = match &mut snapshot.listing {
            Some(listing) => listing,
            none => {
                match client.list_within(&snapshot.memory, caller, dir, Attributes::Ignored).await {
                    // It has been removed, and so was empty.
                    Err(Errno::NotFound | Errno::Stale)
                        if self.attrs(vec![(dir.shard(), dir)]).await?.is_empty() =>
                    {
                        return Ok(names);
                    }
                    listing => none.insert(listing?),
                }
            }
        };
        while names.len() < SNAPSHOT_NAMES
            && let Some(listed) = listing.next().await?
        {
            names.push(listed);
        }
        Ok(names)
    }

    /// Gives every name its attributes, and leaves out those that have gone since.
    async fn complete(&self, cursors: &[&Cursor], round: &mut [Progress]) {
        let is_lacking = |it: &Listed| it.attr.as_ref().is_none_or(|it| it.stripes.is_split());
        let names = round.iter().flat_map(|progress| match progress {
            Progress::Read { names, .. } => &names[..],
            _ => &[],
        });
        let lacking = names.filter(|it| is_lacking(it)).map(|it| it.entry.file).collect();
        let attrs = self.whole_attrs(lacking).await;
        for (cursor, progress) in cursors.iter().zip(round) {
            let Progress::Read { names, .. } = progress else { continue };
            let completed = match &attrs {
                Ok(attrs) => {
                    for listed in names.iter_mut().filter(|it| is_lacking(it)) {
                        listed.attr = attrs.get(&listed.entry.file).cloned();
                    }
                    self.look_up_again(cursor.dir, names).await
                }
                Err(errno) if names.iter().any(is_lacking) => Err(*errno),
                Err(_) => Ok(()),
            };
            if let Err(errno) = completed {
                *progress = Progress::Failed(errno);
            }
        }
    }

    /// A name whose inode has gone since the name was read may stand for another by now. An inode that has only
    /// lost the name is told as it is, since its successor may be listed under an earlier name too.
    async fn look_up_again(&self, dir: FileId, names: &mut Vec<Listed>) -> Result<(), Errno> {
        let gone = names.iter_mut().filter(|it| it.attr.is_none());
        let lookups = Vec::from_iter(gone.map(|listed| async move {
            listed.attr = match self.client.stat_at(&self.caller, dir, &listed.name).await {
                Ok(attr) => Some(attr),
                Err(Errno::NotFound | Errno::Stale) => None,
                Err(errno) => return Err(errno),
            };
            listed.entry = listed.attr.as_ref().map_or(listed.entry, Attr::entry);
            Ok(())
        }));
        try_join_all(lookups).await?;
        names.retain(|listed| listed.attr.is_some());
        Ok(())
    }

    /// A split directory's are summed over its stripes.
    async fn whole_attrs(&self, files: Vec<FileId>) -> Result<HashMap<FileId, Attr>, Errno> {
        let homes =
            self.attrs(files.into_iter().map(|file| (file.shard(), file)).collect()).await?;
        let others = homes.iter().flat_map(|home| {
            home.stripes.shards(home.file).skip(1).map(|shard| (shard, home.file))
        });
        let mut others = self.attrs(others.collect()).await?;
        others.sort_by_key(|stripe| stripe.file);
        let mut whole = HashMap::from_iter(homes.into_iter().map(|home| (home.file, home)));
        for stripes in others.chunk_by(|a, b| a.file == b.file) {
            whole.entry(stripes[0].file).and_modify(|home| home.merge_stripes(stripes.iter()));
        }
        Ok(whole)
    }

    async fn attrs(&self, mut wanted: Vec<(ShardId, FileId)>) -> Result<Vec<Attr>, Errno> {
        wanted.sort_unstable();
        wanted.dedup();
        let mut requests = Vec::new();
        for page in wanted.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(PAGE_ITEMS)) {
            let files = page.iter().map(|(_, file)| *file).collect();
            requests.push(self.client.query(page[0].0, &self.caller, Query::ScanInodes(files)));
        }
        let mut all = Vec::new();
        for answer in try_join_all(requests).await? {
            let Answer::Attrs(attrs) = answer else { return Err(Errno::Io) };
            all.extend(attrs);
        }
        Ok(all)
    }
}

/// Joins a page from each of the `asked` stripes, as far as all of them reach.
///
/// Invariant: the pages count only if every stripe answered under the `asked` map. Each name then had
/// one place, so one cursor serves all stripes, and goes on serving when the directory splits.
fn merge(asked: Stripes, pages: Vec<Option<Answered>>) -> Progress {
    let mut maps = pages.iter().flatten().flatten().map(|page| page.stripes);
    if let Some(stripes) = maps.find(|stripes| *stripes != asked) {
        return Progress::Retry(stripes);
    }
    let pages = match pages.into_iter().collect::<Option<Result<Vec<_>, _>>>() {
        None => return Progress::Retry(asked),
        Some(Ok(pages)) => pages,
        // It has been removed, and so was empty.
        Some(Err(Errno::NotFound | Errno::Stale)) => Vec::new(),
        Some(Err(errno)) => return Progress::Failed(errno),
    };
    let unfinished = pages.iter().filter(|page| !page.is_last);
    let after = unfinished.filter_map(|page| Some(page.names.last()?.name.clone())).min();
    let mut names = Vec::with_capacity(pages.iter().map(|page| page.names.len()).sum());
    names.extend(pages.into_iter().flat_map(|page| page.names));
    names.retain(|listed| after.as_ref().is_none_or(|after| listed.name <= *after));
    Progress::Read { names, after }
}

#[cfg(test)]
mod tests {
    use shoal_proto::{Entry, Kind};

    use super::*;

    fn listed(names: &str) -> Vec<Listed> {
        let entry = Entry { file: FileId(9), kind: Kind::File };
        let one = |name| Listed { name: Name::new([name]).unwrap(), entry, attr: None };
        names.bytes().map(one).collect()
    }

    fn page(stripes: Stripes, names: &str, is_last: bool) -> Option<Answered> {
        Some(Ok(StripePage { stripes, names: listed(names), is_last }))
    }

    #[test]
    fn a_cursor_moves_only_as_far_as_every_stripe_has_been_read() {
        let three = Stripes::new(3, 4);
        let pages =
            vec![page(three, "af", false), page(three, "bd", false), page(three, "c", true)];
        let after = Name::new("d").ok();
        assert_eq!(merge(three, pages), Progress::Read { names: listed("abdc"), after });
    }

    #[test]
    fn nothing_counts_of_a_round_in_which_a_stripe_has_another_map_or_no_answer() {
        let [two, four] = [2, 4].map(|count| Stripes::new(count, 4));
        let with = |other| merge(two, vec![page(two, "a", true), other]);
        assert_eq!(with(page(four, "", true)), Progress::Retry(four));
        assert_eq!(with(None), Progress::Retry(two));
        assert_eq!(with(Some(Err(Errno::TimedOut))), Progress::Failed(Errno::TimedOut));
    }
}
