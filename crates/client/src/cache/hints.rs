//! Which directories have split. A wrong hint costs a `Moved`, never a wrong answer.

use shoal_proto::meta::{Answer, Found, Page, Refusal};
use shoal_proto::time::LEASE;
use shoal_proto::{Attr, FileId, HashMap, Stripes, Time};

use super::Topic;

#[derive(Default)]
pub struct Hints {
    /// Never out of date, and so never dropped.
    split: HashMap<FileId, Stripes>,
    /// When a directory's home last served one of its names.
    whole: HashMap<FileId, Time>,
}

impl Hints {
    pub fn stripes(&self, dir: FileId) -> Stripes {
        self.split.get(&dir).copied().unwrap_or(Stripes::ONE)
    }

    /// Whether many requests may be sent on the strength of [`Self::stripes`].
    pub fn is_sure(&self, now: Time, dir: FileId) -> bool {
        self.split.contains_key(&dir) || self.whole.get(&dir).is_some_and(|at| now < *at + LEASE)
    }

    /// "Not split" is learnt only from a request for one of the directory's own names. At a
    /// barrier every client finds the new directory in its parent before any has made it split.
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
        let (Topic::Name(dir, _) | Topic::Listing(dir)) = *topic else { return };
        match result {
            Ok(Answer::Found(Found { dir: view, .. }) | Answer::Page(Page { dir: view, .. })) => {
                self.widen(dir, view.stripes);
            }
            Err(Refusal::Moved(stripes)) => self.widen(dir, *stripes),
            _ => {}
        }
        if !self.split.contains_key(&dir) {
            self.confirm_whole(now, dir);
        }
    }

    fn widen(&mut self, dir: FileId, stripes: Stripes) {
        if stripes.is_split() {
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
