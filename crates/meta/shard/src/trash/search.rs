//! Finds the deletions that give way while disks are full: the oldest first, and only those that take room there.

use std::time::Duration;

use shoal_namespace::{Dated, View};
use shoal_proto::data::ObjectId;
use shoal_proto::full_disks::Positions;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::undelete::DeletionId;
use shoal_proto::{HashMap, Time, Timestamp};

/// Where room is wanted.
#[derive(Clone, Debug, PartialEq)]
pub enum Need {
    /// On the shard's own disks, where every deletion takes some.
    Rows,
    Fragments(Positions),
}

pub struct Search {
    need: Need,
    began: Time,
    pass_began: Time,
    /// Whether any deletion has given way in this pass.
    has_dropped: bool,
    /// The first deletion of each project that this pass has not judged.
    cursors: HashMap<u32, Dated>,
    /// A deletion of a file with more objects than one turn looks at, and the object to go on from.
    unfinished: Option<(DeletionId, ObjectId)>,
}

impl Need {
    fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Rows, _) => true,
            (Self::Fragments(_), Self::Rows) => false,
            (Self::Fragments(own), Self::Fragments(others)) => own.include(others),
        }
    }
}

/// What is left of a retention time once disks have been full for so long: half after 3 s, a thousandth after 10 s.
///
/// Freed room takes some seconds to show, so the first steps are small. All shards go by the same rule, and so
/// drop files of about the same age.
fn shortened(retention: Duration, full_for: Duration) -> Duration {
    let share = (-full_for.as_secs_f64().powi(2) / 10.0).exp2();
    Duration::try_from_secs_f64(retention.as_secs_f64() * share).unwrap_or(retention)
}

impl Search {
    /// Goes on with the `earlier` search, unless more disks are full now. Their files too must go oldest first.
    pub fn after(earlier: Option<Self>, need: Need, now: Time) -> Self {
        match earlier.filter(|it| it.need.includes(&need)) {
            Some(earlier) => Self { need, ..earlier },
            None => {
                let (cursors, unfinished) = Default::default();
                Self { need, began: now, pass_began: now, has_dropped: false, cursors, unfinished }
            }
        }
    }

    /// Whether every deletion up to `time` has been judged.
    pub fn is_over(&self, view: View<'_>, time: Timestamp) -> bool {
        view.expiry_times().iter().all(|(project, _)| {
            view.oldest_deletions(*project, self.cursors.get(project).copied(), time, 1).is_empty()
        })
    }

    /// Judges all deletions again, if the last pass is of that `age`. A file may have lost its other names since.
    pub fn repeat_if_older(&mut self, now: Time, age: Duration) {
        if self.pass_began + age <= now {
            (self.pass_began, self.cursors) = (now, HashMap::default());
        }
    }

    /// Reads about a page of rows, and adds what gives way to `due`. Returns whether more may be due already.
    pub fn advance(
        &mut self,
        view: View<'_>,
        (now, time): (Time, Timestamp),
        due: &mut Vec<Dated>,
    ) -> bool {
        let mut rows_left = PAGE_ITEMS.saturating_sub(due.len());
        for (project, retention) in view.expiry_times() {
            let end = time - shortened(retention, now - self.began);
            let first = self.cursors.get(&project).copied();
            for (id, deleted_at) in view.oldest_deletions(project, first, end, rows_left.max(1)) {
                let Some(takes_room) = self.takes_room(view, id, &mut rows_left) else {
                    return true;
                };
                self.has_dropped |= takes_room;
                due.extend(takes_room.then_some((id, deleted_at)));
                let next = DeletionId { serial: id.serial + 1, ..id };
                self.cursors.insert(project, (next, deleted_at));
            }
        }
        // An earlier deletion, passed over while its file had a name, may still keep a file that is to go.
        if self.has_dropped && self.is_over(view, time) {
            self.has_dropped = false;
            self.repeat_if_older(now, Duration::ZERO);
        }
        rows_left == 0
    }

    /// `None` if that takes more rows to tell.
    fn takes_room(&mut self, view: View<'_>, id: DeletionId, rows: &mut usize) -> Option<bool> {
        *rows = rows.checked_sub(1)?;
        let Need::Fragments(full) = &self.need else { return Some(true) };
        let attr = view
            .deletion(id)
            .filter(|it| !it.has_given_way)
            .and_then(|it| view.attr(it.entry.file));
        let Some(attr) = attr.filter(|it| it.links == 0) else { return Some(false) };
        let first = self.unfinished.take_if(|it| it.0 == id).map(|(_, object)| object);
        let (objects, next) = view.objects_of(attr.file, first, *rows + 1);
        *rows = rows.saturating_sub(objects.len());
        if objects.iter().any(|it| full.hold_part_of(it.placement)) {
            return Some(true);
        }
        let Some(next) = next else { return Some(false) };
        self.unfinished = Some((id, next));
        None
    }
}
