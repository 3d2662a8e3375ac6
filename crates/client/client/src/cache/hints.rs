//! Which directories have split, and whether we roam. A wrong hint costs a request, never a wrong
//! answer.

use std::time::Duration;

use shoal_proto::meta::{Answer, Found, Page, Refusal};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Attr, FileId, HashMap, Kind, Stripes, Time};

use super::Topic;
use super::listings::RecentListings;
use super::trail::Trail;

/// A client roams if it asks its way into this many directories within a lease.
const ROAMING_LOOKUPS: u32 = 16;
/// It is taken to go on for this long, since its lookups thin out as its cache fills.
const ROAMING_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Hints {
    /// The widest that we have heard of. Never dropped.
    split: HashMap<FileId, Stripes>,
    /// When a directory's home last served one of its names.
    whole: HashMap<FileId, Time>,
    /// Since when how many lookups have found a directory.
    descents: (Time, u32),
    roams_until: Time,
    pub trail: Trail,
    pub listings: RecentListings,
}

impl Hints {
    pub fn stripes(&self, dir: FileId) -> Stripes {
        self.split.get(&dir).copied().unwrap_or(Stripes::ONE)
    }

    /// How many directories are known to have split.
    pub(super) fn splits(&self) -> usize {
        self.split.len()
    }

    /// Whether many requests may be sent on the strength of [`Self::stripes`].
    pub fn is_sure(&self, now: Time, dir: FileId) -> bool {
        self.split.contains_key(&dir) || self.whole.get(&dir).is_some_and(|at| now < *at + LEASE)
    }

    /// Whether a lookup of one subdirectory should bring its siblings too. That saves a client
    /// that reads all over a tree most of its requests; any other would only hold needless locks.
    pub fn is_roaming(&self, now: Time) -> bool {
        now < self.roams_until
    }

    /// "Not split" is learnt only from a request for one of the directory's own names. At a
    /// barrier every client finds the new directory in its parent before any has made it split.
    /// Nor is it learnt in a crowd, whose listing or reading may be the prelude to a checkpoint.
    pub(super) fn handle_reply(
        &mut self,
        now: Time,
        topic: &Topic,
        result: &Result<Answer, Refusal>,
    ) {
        if let Ok(Answer::Node(node) | Answer::Found(Found { node: Some(node), .. })) = result {
            let Attr { file, stripes, .. } = node.attr;
            self.widen(file, stripes);
        }
        if let Ok(Answer::Found(Found { entry: Some(entry), node: None, .. })) = result
            && entry.kind == Kind::Directory
        {
            self.note_descent(now);
        }
        if let (Topic::Name(dir, name), Ok(Answer::Found(found) | Answer::Exists(found))) =
            (topic, result)
        {
            self.trail.note(*dir, name, found.entry);
            if let Some((subdir, stripes)) = found.entry.zip(found.subdir_stripes) {
                self.widen(subdir.file, stripes);
            }
        }
        let (Topic::Name(dir, _) | Topic::Absent(dir, _) | Topic::Listing(dir)) = *topic else {
            return;
        };
        match result {
            Ok(
                Answer::Found(Found { dir: view, .. })
                | Answer::Exists(Found { dir: view, .. })
                | Answer::Page(Page { dir: view, .. }),
            ) => {
                self.widen(dir, view.stripes);
                if view.is_crowded {
                    self.whole.remove(&dir);
                    return;
                }
            }
            Err(Refusal::Moved(stripes)) => self.widen(dir, *stripes),
            _ => {}
        }
        if !self.split.contains_key(&dir) {
            self.confirm_whole(now, dir);
        }
    }

    fn note_descent(&mut self, now: Time) {
        let (since, count) = self.descents;
        self.descents = if now < since + LEASE { (since, count + 1) } else { (now, 1) };
        if self.descents.1 >= ROAMING_LOOKUPS {
            self.roams_until = now + ROAMING_TIME;
        }
    }

    fn widen(&mut self, dir: FileId, stripes: Stripes) {
        if stripes.count() > self.stripes(dir).count() {
            self.split.insert(dir, stripes);
        }
    }

    fn confirm_whole(&mut self, now: Time, dir: FileId) {
        // Sweeping only instead of growing keeps the cost for each insertion constant.
        if self.whole.len() == self.whole.capacity() {
            self.whole.retain(|_, at| now < *at + LEASE);
            self.whole.reserve(self.whole.len() + 1);
        }
        self.whole.insert(dir, now);
    }
}
