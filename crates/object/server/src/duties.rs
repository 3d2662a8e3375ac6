//! What an object server owes the cluster, and what it may claim. No I/O, and no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use shoal_proto::data::{Placement, PlacementGroupId};
use shoal_proto::group::Incarnation;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Audit, Cursor, ObjectReport, Part, Refusal};
use shoal_proto::{NodeId, ShardId};
use shoal_session::Unanswered;

use crate::exposure::Exposure;
use crate::urgency::{Urgency, lost_positions};

/// Beyond this many fragments, as when the shards are away, their whole groups are doubted instead.
const MOST_DOUBTS: usize = 1 << 20;
/// Surveys wait while repair has this many fragments to see to.
const MOST_BACKLOG: usize = 1 << 17;
/// Enough rounds of judging for all holders of an object to have given it up.
const GIVEN_UP_ROUNDS: u8 = 16;
/// A doubt is judged in its second round. The third is for a shard that has heard of the map late.
const PASS_ROUNDS: u8 = 3;

/// How an attempt to see to a fragment ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// A server that is up did not answer, or this one's disk refused.
    Interrupted,
    /// The servers that are up have too few fragments of the object.
    Stuck,
}

/// None of this is stored. After a restart, the surveys find it all again.
pub struct Duties {
    me: NodeId,
    incarnation: Incarnation,
    map: Option<Arc<ClusterMap>>,
    /// Whether the managers have let it in on this disk.
    is_let_in: Option<bool>,
    /// Whether they have been found away. Until they answer, it then goes by the witnesses.
    is_alone: bool,
    /// Whether every witness that has spoken takes this disk for the latest.
    is_attested: Option<bool>,
    /// The group's epoch when this server last surveyed it.
    surveyed: BTreeMap<PlacementGroupId, u64>,
    /// The first scrub is under way, and the index may list what the disk has lost.
    is_vetting: bool,
    /// Fragments that may be missing or bad: to be rebuilt, or reported to their owners.
    wanted: BTreeMap<Cursor, Part>,
    stuck: BTreeMap<Cursor, Part>,
    /// Stuck fragments that no file needs, and for how many more rounds their bad reads are passed over.
    given_up: BTreeMap<Cursor, u8>,
    /// How many wanted fragments their owners were told of since the last report, and before that one. They
    /// still count here, or a status could take the owner's report from before, and this one's from after.
    passed_on: [u64; 2],
    /// Fragments held here that are not known to be live. Their shards are asked about `ripe`,
    /// which `fresh` then becomes, so that most are committed by the time they are asked about.
    fresh: BTreeSet<Cursor>,
    ripe: BTreeSet<Cursor>,
    /// Groups of which every fragment after a cursor is in doubt, and too many to list here.
    doubted_groups: BTreeMap<PlacementGroupId, Option<Cursor>>,
    /// The epoch under which the present pass of collection began, and its rounds since the last doubted group.
    pass: Option<(u64, u8)>,
    collected_under: u64,
    audits: BTreeMap<ShardId, Audit>,
    pub exposure: Exposure,
}

impl Duties {
    pub fn new(me: NodeId, incarnation: Incarnation) -> Self {
        Self {
            me,
            incarnation,
            map: None,
            is_let_in: None,
            is_alone: false,
            is_attested: None,
            surveyed: BTreeMap::new(),
            is_vetting: true,
            wanted: BTreeMap::new(),
            stuck: BTreeMap::new(),
            given_up: BTreeMap::new(),
            passed_on: [0; 2],
            fresh: BTreeSet::new(),
            ripe: BTreeSet::new(),
            doubted_groups: BTreeMap::new(),
            pass: None,
            collected_under: 0,
            audits: BTreeMap::new(),
            exposure: Exposure::default(),
        }
    }

    pub fn learn(&mut self, map: Arc<ClusterMap>) {
        if self.map.as_ref().is_none_or(|known| known.epoch < map.epoch) {
            if map.groups.list.iter().all(|group| group.unaudited_since.is_none()) {
                self.audits.clear();
            }
            self.exposure.learn(&map);
            self.map = Some(map);
        }
    }

    /// The map, once it takes this run of the server into account. An earlier one would say that
    /// the server is caught up, whatever has become of its disk.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.map.as_ref().filter(|map| {
            let standing = map.groups.servers.get(&self.me);
            standing.is_some_and(|standing| standing.incarnation == Some(self.incarnation))
        })
    }

    /// Takes in why a heartbeat has failed, if it has.
    pub fn note_answer(&mut self, failure: Option<Unanswered>) {
        match failure {
            None => self.is_let_in = Some(true),
            Some(Unanswered::Barred) => self.is_let_in = Some(false),
            Some(Unanswered::Away) => self.is_alone = true,
            Some(Unanswered::Undecided) => {}
        }
    }

    pub fn note_testimony(&mut self, is_latest: bool) {
        if !is_latest && self.is_attested != Some(false) && self.is_let_in.is_none() {
            tracing::warn!("this disk is not the latest; it takes nothing without the managers");
        }
        self.is_attested = Some(is_latest && self.is_attested != Some(false));
    }

    pub fn admit_put(&self, group: PlacementGroupId, epoch: u64) -> Result<(), Refusal> {
        let is_in = self.is_let_in.unwrap_or(self.is_alone && self.is_attested == Some(true));
        if is_in { self.admit(group, epoch) } else { Err(Refusal::Io) }
    }

    pub fn group_epoch(&self, group: PlacementGroupId) -> Option<u64> {
        Some(self.map()?.groups.get(group)?.epoch)
    }

    /// Whether one who goes by the map of `epoch` knows the group's present owners, as far as this
    /// server can tell. It needs no map itself, so it can serve while the managers are down.
    pub fn admit(&self, group: PlacementGroupId, epoch: u64) -> Result<(), Refusal> {
        let later = self.least_epoch(group).filter(|&least| epoch < least);
        later.map_or(Ok(()), |epoch| Err(Refusal::Stale { epoch }))
    }

    /// Whether puts from before `epoch` are refused by now, as one who surveys the group needs.
    /// Its word alone must not make them so: were it to die with the only copy of its map, no
    /// writer could ever comply.
    pub fn is_fenced(&self, group: PlacementGroupId, epoch: u64) -> bool {
        self.least_epoch(group) >= Some(epoch)
    }

    fn least_epoch(&self, group: PlacementGroupId) -> Option<u64> {
        Some(self.map.as_ref()?.groups.get(group)?.epoch)
    }

    /// What to tell a reader of a fragment that is not here.
    pub fn absence(&self, part: &Part) -> Refusal {
        let group = self.map().and_then(|map| map.groups.get(part.group()));
        let is_caught_up = group.is_some_and(|group| {
            group.owner(part.position()) == Some(self.me) && !group.is_catching_up(part.position())
        });
        if is_caught_up && !self.wanted.contains_key(&Cursor::from(*part)) {
            Refusal::Missing
        } else {
            Refusal::Unsure
        }
    }

    /// The groups in which the map says that this server is catching up or holds a retired position, and their epochs.
    fn behind(&self) -> impl Iterator<Item = (PlacementGroupId, u64)> {
        let groups = self.map().into_iter().flat_map(|map| map.groups.iter());
        groups
            .filter(|(_, group)| {
                group.catching_up != 0
                    && group.position_of(self.me).is_some_and(|mine| group.is_catching_up(mine))
                    || group.retired().any(|(_, holder)| holder == self.me)
            })
            .map(|(id, group)| (id, group.epoch))
    }

    /// Those of the groups that have lost the most positions come first.
    pub fn due_surveys(&self) -> Vec<PlacementGroupId> {
        let due = self.behind().filter(|(group, epoch)| self.surveyed.get(group) != Some(epoch));
        let mut due = Vec::from_iter(due.map(|(group, _)| group));
        due.sort_by_cached_key(|&group| self.lost_positions(group).count_zeros());
        due
    }

    /// Back-pressure. Half of the backlog is kept for the most urgent survey, so it waits for no other.
    pub fn has_room_for_survey(&self, group: PlacementGroupId) -> bool {
        self.wanted.len() < MOST_BACKLOG / 2
            || self.wanted.len() < MOST_BACKLOG && self.due_surveys().first() == Some(&group)
    }

    fn lost_positions(&self, group: PlacementGroupId) -> u16 {
        let lost = |map: &Arc<ClusterMap>| Some(lost_positions(map, map.groups.get(group)?));
        self.map().and_then(lost).unwrap_or(0)
    }

    pub fn note_survey(&mut self, group: PlacementGroupId, epoch: u64, lacking: Vec<Part>) {
        lacking.into_iter().for_each(|part| self.want(part));
        self.surveyed.insert(group, epoch);
        // Objects may have been deleted while this server was away, or before its disk was rolled back.
        self.doubted_groups.insert(group, None);
    }

    /// The shards that this server sweeps and audits. The servers that are up share them out, and
    /// two that take the same one do no harm.
    pub fn shards(&self) -> Vec<ShardId> {
        let Some(map) = self.map() else { return Vec::new() };
        let servers = map.groups.servers.keys().filter(|&&server| map.is_up(server));
        let shards = (0..map.shards.len() as u16).map(ShardId).zip(servers.cycle());
        shards.filter(|&(_, &server)| server == self.me).map(|(shard, _)| shard).collect()
    }

    pub fn due_audits(&self) -> Vec<ShardId> {
        let is_due = |shard: &ShardId| {
            let (last, groups) = (self.audits.get(shard), self.map().map(|map| map.groups.iter()));
            groups.into_iter().flatten().any(|(id, group)| {
                group.unaudited_since.is_some() && !last.is_some_and(|it| it.clears(id, group))
            })
        };
        self.shards().into_iter().filter(is_due).collect()
    }

    pub fn note_audit(&mut self, audit: Audit) {
        self.audits.insert(audit.shard, audit);
    }

    pub fn note_held(&mut self, part: Part) {
        self.exposure.count(self.map.as_deref(), part.object.placement);
    }

    /// The groups in which to look for objects to [rewrite](crate::rewrite) now.
    pub fn due_rewrites(&self) -> BTreeSet<PlacementGroupId> {
        let Some(map) = self.map() else { return BTreeSet::new() };
        let is_there = |id| map.nodes.get(id).is_none_or(|node| node.up || !node.stays());
        let are_all_there = map.groups.servers.keys().all(is_there);
        let is_at_rest = map.groups.list.iter().all(|group| group.catching_up == 0);
        // An heir that also holds a retired position has not caught up before that is empty.
        let is_narrowing = |id| map.groups.get(id).is_some_and(|group| group.is_narrowing());
        let due = self.exposure.exposed().keys().filter(|&&it| {
            are_all_there && (is_at_rest || is_narrowing(it.group)) || self.has_exposed(it)
        });
        due.map(|placement| placement.group).collect()
    }

    /// Whether it falls to this server to rewrite the exposed object of which it has this fragment.
    pub fn must_rewrite(&self, part: Part) -> bool {
        let is_lost =
            |part| self.map().is_some_and(|map| !map.groups.holders(part).any(|it| map.is_up(it)));
        Part::all(part.object).take(part.index.into()).all(is_lost)
            || self.has_exposed(part.object.placement)
    }

    pub fn is_retired(&self, group: PlacementGroupId, position: u8) -> bool {
        self.map().and_then(|map| map.groups.get(group)).is_some_and(|it| it.retires(1 << position))
    }

    /// Whether such an object is exposed by a move, in which this server has yet to catch up.
    fn has_exposed(&self, placement: Placement) -> bool {
        let Some(map) = self.map() else { return false };
        map.groups.get(placement.group).is_some_and(|group| {
            let moving = group.catching_up & placement.positions;
            group.position_of(self.me).is_some_and(|mine| moving >> mine & 1 == 1)
        }) && self.exposure.was_safe(map, placement)
    }

    pub fn note_vetted(&mut self) {
        self.is_vetting = false;
    }

    pub fn want(&mut self, part: Part) {
        if !self.stuck.contains_key(&Cursor::from(part)) {
            self.wanted.insert(part.into(), part);
        }
    }

    /// An attempt to mend one fragment reads the others. Were those wanted again as soon as they are given up,
    /// the holders of a rotten object would keep each other trying for ever.
    pub fn note_bad_read(&mut self, part: Part) {
        if !self.given_up.contains_key(&Cursor::from(part)) {
            self.want(part);
        }
    }

    /// Ends a round of judging, which has found that no file needs these stuck fragments.
    pub fn give_up(&mut self, fragments: impl Iterator<Item = Cursor>) {
        self.given_up.values_mut().for_each(|rounds| *rounds -= 1);
        self.given_up.retain(|_, rounds| *rounds > 0);
        for fragment in fragments {
            self.forget(fragment);
            self.given_up.insert(fragment, GIVEN_UP_ROUNDS);
        }
    }

    pub fn wants(&self) -> usize {
        self.wanted.len() + self.stuck.len()
    }

    pub fn wanted(&self, urgency: Urgency, after: Option<Cursor>) -> impl Iterator<Item = Part> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut lost = BTreeMap::new();
        self.wanted.range((from, Bound::Unbounded)).map(|(_, &part)| part).filter(move |part| {
            let lost =
                lost.entry(part.group()).or_insert_with(|| self.lost_positions(part.group()));
            Urgency::of(part.object.placement, *lost) == urgency
        })
    }

    pub fn stuck(&self) -> Vec<Part> {
        self.stuck.values().copied().collect()
    }

    pub fn note_outcome(&mut self, part: Part, outcome: Outcome) {
        match outcome {
            Outcome::Done => self.forget(part.into()),
            Outcome::Interrupted => {}
            Outcome::Stuck => self.stuck.extend(self.wanted.remove_entry(&Cursor::from(part))),
        }
    }

    /// The fragment's owner has been told, and sees to it.
    pub fn note_passed_on(&mut self, part: Part) {
        self.passed_on[0] += u64::from(self.wanted.contains_key(&part.into()));
        self.forget(part.into());
    }

    pub fn note_reported(&mut self) {
        self.passed_on = [0, self.passed_on[0]];
    }

    pub fn forget(&mut self, fragment: Cursor) {
        self.wanted.remove(&fragment);
        self.stuck.remove(&fragment);
    }

    pub fn doubt(&mut self, fragments: impl IntoIterator<Item = Cursor>) {
        for fragment in fragments {
            if self.fresh.len() + self.ripe.len() < MOST_DOUBTS {
                self.fresh.insert(fragment);
            } else {
                self.doubted_groups.insert(fragment.group, None);
            }
        }
    }

    /// Whether old fragments may be doubted now. Most of the room is kept for new ones.
    pub fn has_room_for_doubts(&self) -> bool {
        self.fresh.len() + self.ripe.len() < MOST_DOUBTS / 8
    }

    /// A group whose fragments after the cursor are to be doubted now, as far as there is room.
    pub fn take_doubted_group(&mut self) -> Option<(PlacementGroupId, Option<Cursor>)> {
        self.has_room_for_doubts().then(|| self.doubted_groups.pop_first())?
    }

    pub fn doubt_group(&mut self, group: PlacementGroupId) {
        self.doubted_groups.insert(group, None);
    }

    /// Puts back the rest of a group, unless all of it has been doubted afresh meanwhile.
    pub fn doubt_rest(&mut self, group: PlacementGroupId, after: Option<Cursor>) {
        self.doubted_groups.entry(group).or_insert(after);
    }

    /// The fragments to ask about now. One that is put again meanwhile is doubted afresh, so an
    /// old verdict of `Live` cannot shelter a put that arrived after its delete.
    pub fn take_doubts(&mut self) -> BTreeSet<Cursor> {
        std::mem::replace(&mut self.ripe, std::mem::take(&mut self.fresh))
    }

    /// A round of judging begins, in which fragments may be deleted. A *pass* judges all that were in doubt at its start.
    pub fn begin_round(&mut self) {
        if let Some((began, _)) = self.pass.take_if(|(_, rounds)| *rounds == PASS_ROUNDS) {
            self.collected_under = began;
        }
        let Some(epoch) = self.map().map(|map| map.epoch) else { return };
        let (_, rounds) = self.pass.get_or_insert((epoch, 0));
        *rounds = if self.doubted_groups.is_empty() { *rounds + 1 } else { 0 };
    }

    /// Whether the fragments of this position belong elsewhere, and no reader looks for them here.
    pub fn is_stray(&self, group: PlacementGroupId, position: u8) -> bool {
        let group = self.map().and_then(|map| map.groups.get(group));
        group.is_some_and(|group| group.is_stray(position, self.me))
    }

    /// All of the report that does not come from the store.
    pub fn report(&self) -> ObjectReport {
        let is_unsettled = |&(group, epoch): &(PlacementGroupId, u64)| {
            let next_wanted = self.wanted.range(Cursor::first_of(group)..).next();
            self.is_vetting
                || self.surveyed.get(&group) != Some(&epoch)
                || next_wanted.is_some_and(|(cursor, _)| cursor.group == group)
                || self
                    .exposure
                    .exposed_in(group)
                    .any(|(it, count)| count > 0 && self.has_exposed(it))
        };
        let exposed: u64 = self.exposure.exposed().values().sum();
        ObjectReport {
            incarnation: self.incarnation,
            epoch: self.map().map_or(0, |map| map.epoch),
            unsettled: self.behind().filter(is_unsettled).map(|(group, _)| group).collect(),
            lacking: self.wants() as u64 + self.passed_on.iter().sum::<u64>() + exposed,
            stuck: self.stuck.len() as u64,
            audits: self.audits.values().cloned().collect(),
            collected_under: self.collected_under,
            ..ObjectReport::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::data::{Object, ObjectId, Placement};
    use shoal_proto::group::{Group, Groups, Standing};
    use shoal_proto::map::{Node, Role};
    use shoal_proto::{FileId, NameKey, SessionId};

    use super::*;

    const ME: NodeId = NodeId(1);
    const GROUP: PlacementGroupId = PlacementGroupId(0);
    const PART: Part = Part {
        object: Object {
            id: ObjectId { file: FileId(7), session: SessionId(3), serial: 1 },
            len: 1,
            placement: Placement { group: GROUP, positions: 1, needed: 1 },
            members: 0,
        },
        index: 0,
    };

    /// A map with one group of one position, in which the managers know this run of ours.
    fn map(epoch: u64, run: u32, group: Group) -> Arc<ClusterMap> {
        let standing =
            Standing { incarnation: Some(Incarnation(run)), weight: 1, ..Default::default() };
        let groups = Groups { list: vec![group], servers: [(ME, standing)].into() };
        Arc::new(ClusterMap { groups, ..ClusterMap::blank(epoch, NameKey(0)) })
    }

    fn group(epoch: u64, owner: NodeId, catching_up: u16) -> Group {
        Group { epoch, owners: [owner].into_iter().collect(), catching_up, ..Group::default() }
    }

    #[test]
    fn a_restarted_server_claims_nothing_until_it_has_surveyed_and_rebuilt() {
        let mut duties = Duties::new(ME, Incarnation(2));
        duties.learn(map(5, 1, group(1, ME, 0)));
        assert_eq!((duties.absence(&PART), duties.report().epoch), (Refusal::Unsure, 0));

        duties.learn(map(6, 2, group(6, ME, 1)));
        duties.note_vetted();
        duties.note_survey(GROUP, 6, Vec::new());
        duties.learn(map(7, 2, group(7, ME, 1)));
        assert_eq!(duties.due_surveys(), [GROUP], "another member has changed since");

        duties.note_survey(GROUP, 7, vec![PART]);
        duties.note_outcome(PART, Outcome::Interrupted);
        assert_eq!(duties.report().unsettled, [GROUP]);
        duties.note_outcome(PART, Outcome::Done);
        assert_eq!((duties.report().unsettled, duties.absence(&PART)), (vec![], Refusal::Unsure));
        duties.learn(map(8, 2, group(7, ME, 0)));
        assert_eq!(duties.absence(&PART), Refusal::Missing);
    }

    #[test]
    fn a_second_failure_puts_its_objects_and_its_group_first_in_a_rebuild_under_way() {
        let map = |epoch, down: &[u32]| {
            let heir_beside = |others: [u32; 3]| Group {
                owners: [ME].into_iter().chain(others.map(NodeId)).collect(),
                ..group(1, ME, 1)
            };
            let mut map = Arc::unwrap_or_clone(map(
                epoch,
                1,
                Group { former: vec![(0, NodeId(5))], ..heir_beside([2, 3, 4]) },
            ));
            map.groups.list.extend([heir_beside([2, 3, 4]), heir_beside([2, 3, 6])]);
            for id in 1..=6 {
                let node = Node::up(id.to_string(), Role::Object, String::new(), id.to_string());
                map.nodes.insert(NodeId(id), Node { up: !down.contains(&id), ..node });
            }
            Arc::new(map)
        };
        let part = |group, positions, serial| {
            let placement = Placement { group: PlacementGroupId(group), positions, needed: 1 };
            let id = ObjectId { serial, ..PART.object.id };
            Part { object: Object { id, placement, ..PART.object }, ..PART }
        };
        let all @ [moving, first, spared, hit] =
            [part(0, 0b111, 1), part(1, 0b111, 2), part(2, 0b111, 3), part(2, 0b1011, 4)];
        let mut duties = Duties::new(ME, Incarnation(1));
        let order =
            |duties: &Duties| Urgency::IN_ORDER.map(|it| Vec::from_iter(duties.wanted(it, None)));
        duties.learn(map(1, &[]));
        all.into_iter().for_each(|part| duties.want(part));
        assert_eq!(order(&duties), [vec![], vec![first, spared, hit], vec![moving]]);

        duties.learn(map(2, &[6]));
        assert_eq!(order(&duties), [vec![hit], vec![first, spared], vec![moving]]);
        assert_eq!(duties.due_surveys(), [2, 1, 0].map(PlacementGroupId));
        (0..MOST_BACKLOG as u64 / 2).for_each(|serial| duties.want(part(1, 0b111, serial)));
        assert_eq!(
            [1, 2].map(|it| duties.has_room_for_survey(PlacementGroupId(it))),
            [false, true]
        );
    }

    #[test]
    fn a_peers_read_does_not_revive_a_fragment_that_has_just_been_given_up() {
        let mut duties = Duties::new(ME, Incarnation(1));
        duties.note_bad_read(PART);
        duties.note_outcome(PART, Outcome::Stuck);
        duties.give_up([PART.into()].into_iter());
        duties.note_bad_read(PART);
        assert_eq!(duties.wants(), 0);
        (0..GIVEN_UP_ROUNDS).for_each(|_| duties.give_up(std::iter::empty()));
        duties.note_bad_read(PART);
        assert_eq!(duties.wants(), 1);
    }

    #[test]
    fn a_missing_copy_counts_until_its_owner_has_had_a_turn_to_report_it() {
        let mut duties = Duties::new(ME, Incarnation(1));
        duties.want(PART);
        duties.note_passed_on(PART);
        let lacking = [(); 3].map(|()| {
            let report = duties.report();
            duties.note_reported();
            report.lacking
        });
        assert_eq!((lacking, duties.wants()), ([1, 1, 0], 0));
    }

    #[test]
    fn a_group_may_be_surveyed_only_once_older_puts_are_refused() {
        let mut duties = Duties::new(ME, Incarnation(1));
        assert!(!duties.is_fenced(GROUP, 3));
        duties.learn(map(5, 1, group(3, ME, 0)));
        assert_eq!((duties.is_fenced(GROUP, 6), duties.admit(GROUP, 5)), (false, Ok(())));

        duties.learn(map(7, 1, group(6, ME, 0)));
        assert!(duties.is_fenced(GROUP, 6));
        assert_eq!(duties.admit(GROUP, 5), Err(Refusal::Stale { epoch: 6 }));
        assert_eq!(duties.admit(GROUP, 9), Ok(()));
    }

    #[test]
    fn a_position_is_stray_only_once_its_heir_has_caught_up() {
        let mut duties = Duties::new(ME, Incarnation(2));
        duties.learn(map(4, 1, group(4, NodeId(2), 0)));
        assert!(!duties.is_stray(GROUP, 0), "that map may be older than this disk");
        duties.learn(map(5, 2, Group { former: vec![(0, ME)], ..group(5, NodeId(2), 1) }));
        assert!(!duties.is_stray(GROUP, 0));
        duties.learn(map(6, 2, group(5, NodeId(2), 0)));
        assert!(duties.is_stray(GROUP, 0));
    }

    #[test]
    fn a_put_that_arrives_while_its_fragment_is_judged_is_judged_again() {
        let (mut duties, fragment) = (Duties::new(ME, Incarnation(1)), Cursor::from(PART));
        duties.doubt([fragment]);
        assert!(duties.take_doubts().is_empty());
        assert_eq!(duties.take_doubts(), [fragment].into());
        duties.doubt([fragment]);
        duties.take_doubts();
        assert_eq!(duties.take_doubts(), [fragment].into());
    }
}
