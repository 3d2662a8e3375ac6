//! Asks the shards what has been deleted in some directories, and lists their subdirectories.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::{try_join, try_join_all};
use parking_lot::Mutex;
use shoal_client::Attributes;
use shoal_proto::meta::{Answer, Query};
use shoal_proto::undelete::{Deletion, FindDeletions};
use shoal_proto::{Errno, FileId, HashMap, HashSet, Kind, Name, ShardId};

use super::window::{Age, History, Window};
use super::{BATCH, Directory, Run};

/// A directory, and the first of its names that is yet to be searched.
pub type Unsearched = (Arc<Directory>, Option<Name>);

struct Search<'a> {
    run: &'a Run,
    dirs: &'a [Unsearched],
    /// For each id under which deletions may be stored: its place in `dirs`, and its age among that directory's ids.
    places: HashMap<FileId, (usize, Age)>,
    window: Mutex<Window>,
}

pub async fn search(run: &Run, shards: &[ShardId], dirs: &[Unsearched]) -> Result<Window, Errno> {
    let heirs = Vec::from_iter(dirs.iter().flat_map(|(dir, _)| &dir.ids).map(|it| it.id));
    let (forebears, unmoved) = forebears(run, heirs.iter()).await?;
    let (mut ids, mut places) = (Vec::new(), HashMap::default());
    for (place, (dir, _)) in dirs.iter().enumerate() {
        let earlier_ids = |id| forebears.get(id).into_iter().flatten();
        let lines =
            dir.ids.iter().flat_map(|it| std::iter::once(&it.id).chain(earlier_ids(&it.id)));
        let is_in_order = dir.ids.is_sorted_by(|later, earlier| {
            let first_id = earlier_ids(&later.id).next_back().unwrap_or(&later.id);
            let parents_ages = later.parents_age.zip(earlier.parents_age);
            earlier.last_id.is_some_and(|it| first_id.is_minted_after(it))
                || unmoved.contains(&later.id)
                    && parents_ages.is_some_and(|(one, other)| one < other)
        });
        if is_in_order && lines.clone().nth(1).is_some() {
            dir.ages.get_or_init(|| lines.clone().copied().zip(0..).collect());
        }
        for (age, id) in lines.enumerate() {
            places.entry(*id).or_insert_with(|| {
                ids.push(*id);
                (place, is_in_order.then_some(age))
            });
        }
    }
    let search = Search { run, dirs, places, window: Mutex::new(Window::new(&run.memory)) };
    let reads = Vec::from_iter(shards.iter().map(|it| search.read(*it, &ids)));
    let listings = Vec::from_iter((0..dirs.len()).map(|place| search.list(place)));
    try_join(try_join_all(reads), try_join_all(listings)).await?;
    Ok(search.window.into_inner())
}

/// The ids that restored directories had before, the latest first. And the others that have had only one parent.
async fn forebears(
    Run { client, caller, .. }: &Run,
    dirs: impl Iterator<Item = &FileId>,
) -> Result<(HashMap<FileId, Vec<FileId>>, HashSet<FileId>), Errno> {
    let (mut by_home, mut all) = (BTreeMap::<ShardId, Vec<FileId>>::new(), HashMap::default());
    dirs.for_each(|dir| by_home.entry(dir.shard()).or_default().push(*dir));
    let (mut requests, mut all_unmoved) = (Vec::new(), HashSet::default());
    for (home, dirs) in &by_home {
        for page in dirs.chunks(BATCH) {
            requests.push(client.query(*home, caller, Query::Forebears(page.into())));
        }
    }
    for answer in try_join_all(requests).await? {
        let Answer::Forebears { lines, unmoved } = answer else { return Err(Errno::Io) };
        all.extend(lines);
        all_unmoved.extend(unmoved);
    }
    Ok((all, all_unmoved))
}

impl Search<'_> {
    /// Notes what one shard has for these ids, which are in the order of their places.
    async fn read(&self, shard: ShardId, mut ids: &[FileId]) -> Result<(), Errno> {
        let Run { client, caller, wanted, began, .. } = self.run;
        let mut first_serial = 0;
        while ids.first().is_some_and(|id| !self.window.lock().ends_before(self.places[id].0)) {
            let dirs = &ids[..ids.len().min(BATCH)];
            let find = Query::Deletions(FindDeletions {
                dirs: dirs.into(),
                first_serial,
                since: wanted.since.saturating_add(client.session().env().now() - *began),
                knows_level_5: true,
            });
            let answer = client.query(shard, caller, find).await?;
            let Answer::Deletions { page, next } = answer else { return Err(Errno::Io) };
            page.into_iter().try_for_each(|it| self.note_deletion(it))?;
            let done = match next {
                Some(next) => dirs.iter().position(|dir| *dir == next.dir).ok_or(Errno::Io)?,
                None => dirs.len(),
            };
            (ids, first_serial) = (&ids[done..], next.map_or(0, |it| it.serial));
        }
        Ok(())
    }

    /// Anybody's directory may lead to the caller's files.
    fn note_deletion(&self, deletion: Deletion) -> Result<(), Errno> {
        let &(place, age) = self.places.get(&deletion.id.dir).ok_or(Errno::Io)?;
        if deletion.entry.kind != Kind::Directory && !self.run.wants(&self.dirs[place].0, &deletion)
        {
            return Ok(());
        }
        self.note(place, deletion.name.clone(), |history| history.add(age, deletion))
    }

    async fn list(&self, place: usize) -> Result<(), Errno> {
        let (Run { client, caller, memory, wanted, .. }, dir) = (self.run, &self.dirs[place].0);
        let note = |name| self.note(place, name, |history| history.may_be_directory = true);
        let Some(id) = dir.live_id() else { return Ok(()) };
        if let Some(name) = wanted.path.get(dir.depth) {
            return note(name.clone());
        }
        let listed = async {
            let mut listing = client.list_within(memory, caller, id, Attributes::Ignored).await?;
            while let Some(listed) = listing.next().await? {
                if listed.entry.kind == Kind::Directory {
                    note(listed.name)?;
                }
            }
            Ok(())
        };
        match listed.await {
            Err(Errno::Denied) => self.run.tell_unsearchable(dir),
            // It has been removed since.
            Err(Errno::NotFound | Errno::Stale) => {}
            other => other?,
        }
        Ok(())
    }

    fn note(&self, place: usize, name: Name, tell: impl FnOnce(&mut History)) -> Result<(), Errno> {
        let (dir, first) = &self.dirs[place];
        let is_on_path = self.run.wanted.path.get(dir.depth).is_none_or(|only| *only == name);
        match is_on_path && first.as_ref().is_none_or(|first| *first <= name) {
            true => self.window.lock().note((place, name), tell),
            false => Ok(()),
        }
    }
}
