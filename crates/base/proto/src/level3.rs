//! Translates messages for peers of release 0.3, and for a cluster that is still at level 3.
//!
//! At level 3 a census and a challenge travel as recalls of cache locks from before every term, and
//! no struct has optional fields. Sessions and relays translate as they send and receive, so neither
//! shards nor clients know those forms. This module goes when level 3 is no longer served.

use bytes::Bytes;

use crate::data::Verdict;
use crate::lock::{Ahead, CensusId, Challenge, LockKey, Recall, Release, Releases, Stamp, UseMode};
use crate::map::MapUpdate;
use crate::meta::{Answer, Query, Reply};
use crate::{Errno, FileId, Term, codec, optional};

const BEFORE_EVERY_TERM: Term = Term(0);
/// How the grant of a write lock tells of mappers.
const BESIDE_MAPPERS: Ahead = Ahead { stride: u64::MAX, count: 0 };

/// An encoded [`Reply`] as level 3 has it. `None` if it is none.
pub fn lower_reply(reply: &[u8]) -> Option<Bytes> {
    let mut reply = codec::decode::<Reply>(reply).ok()?;
    reply.result = reply.result.and_then(|answer| Ok(lower_answer(answer)?));
    if reply.result == Err(Errno::TextBusy.into()) {
        reply.result = Err(Errno::Busy.into());
    }
    // Release 0.3 would take it for a whole lease.
    reply.grant.take_if(|grant| grant.shortfall_ms > 0);
    Some(optional::encode_without(&reply).into())
}

/// An encoded [`MapUpdate`] as level 3 has it, which is without pools. `None` if it is none.
pub fn lower_map(update: &[u8]) -> Option<Bytes> {
    Some(optional::encode_without(&codec::decode::<MapUpdate>(update).ok()?).into())
}

fn lower_answer(answer: Answer) -> Result<Answer, Errno> {
    match answer {
        Answer::Locked { attr, token, lock, ahead, has_mappers } => {
            let ahead = if has_mappers { BESIDE_MAPPERS } else { ahead };
            Ok(Answer::LockedAtLevel3 { attr, token, lock, ahead })
        }
        Answer::CommittedUnderQuota(committed, _) => Ok(Answer::Committed(committed)),
        Answer::Verdicts(verdicts) => {
            let lower = |it| if it == Verdict::Retained { Verdict::Pending } else { it };
            Ok(Answer::Verdicts(verdicts.into_iter().map(lower).collect()))
        }
        Answer::HasMappers(has_mappers) => {
            has_mappers.then_some(Answer::Done).ok_or(Errno::NotFound)
        }
        other => Ok(other),
    }
}

/// What the answer to a `Query::Write` means at either level.
pub fn lift_locked(answer: Answer) -> Answer {
    let Answer::LockedAtLevel3 { attr, token, lock, ahead } = answer else { return answer };
    Answer::Locked { attr, token, lock, ahead, has_mappers: ahead == BESIDE_MAPPERS }
}

/// What the outcome of a `Query::Announce` means at either level.
pub fn lift_announced(outcome: Result<Answer, Errno>) -> Result<Answer, Errno> {
    match outcome {
        Ok(Answer::Done) | Err(Errno::NotFound) => Ok(Answer::HasMappers(outcome.is_ok())),
        other => other,
    }
}

/// Stands for `Query::Acknowledge`, and for the `Query::BeginUse` of a mapping.
pub fn acknowledgement(file: FileId, version: u64) -> Query {
    Query::CaughtUp { file, seen: Some(version) }
}

/// Stands for `Query::EndUse`. At level 3 no shard hears of a running program.
pub fn end_of_use(file: FileId, mode: UseMode) -> Option<Query> {
    (mode == UseMode::Map).then_some(Query::CaughtUp { file, seen: None })
}

/// An encoded [`Recall`] as level 3 has it. `None` if it is none.
pub fn lower_recall(recall: &[u8]) -> Option<Bytes> {
    let lowered = match codec::decode(recall).ok()? {
        Recall::Census(id) => Recall::CacheLocks(disguise(LockKey::Inode(FileId::ROOT), id.0)),
        Recall::Challenge(challenge) => Recall::CacheLocks(disguise_challenge(challenge)),
        other => other,
    };
    Some(codec::encode(&lowered).into())
}

pub fn lower_releases(releases: Releases) -> Releases {
    match releases {
        Releases::ChallengeMet(challenge) => Releases::CacheLocks(disguise_challenge(challenge)),
        other => other,
    }
}

/// What a recall of either level means.
pub fn lift_recall(recall: Recall) -> Recall {
    match recall {
        Recall::CacheLocks(locks) if let Some(meant) = unmask(&locks) => meant,
        other => other,
    }
}

/// What releases of either level mean.
pub fn lift_releases(releases: Releases) -> Releases {
    match releases {
        Releases::CacheLocks(locks) if let Some(Recall::Challenge(met)) = unmask(&locks) => {
            Releases::ChallengeMet(met)
        }
        other => other,
    }
}

fn disguise(key: LockKey, serial: u64) -> Vec<Release> {
    vec![Release { key, stamp: Stamp { term: BEFORE_EVERY_TERM, serial } }]
}

fn disguise_challenge(Challenge { term, sent_us }: Challenge) -> Vec<Release> {
    disguise(LockKey::Subdirs(FileId(term.0)), sent_us)
}

fn unmask(locks: &[Release]) -> Option<Recall> {
    let [Release { key, stamp: Stamp { term: BEFORE_EVERY_TERM, serial } }] = *locks else {
        return None;
    };
    match key {
        LockKey::Inode(_) => Some(Recall::Census(CensusId(serial))),
        LockKey::Subdirs(FileId(term)) => {
            Some(Recall::Challenge(Challenge { term: Term(term), sent_us: serial }))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHALLENGE: Challenge = Challenge { term: Term(5), sent_us: 9 };
    /// The variant, one lock, its key, term zero and the serial.
    const CHALLENGE_AT_LEVEL_3: [u8; 6] = [0, 1, 2, 5, 0, 9];

    #[test]
    fn a_recall_reaches_release_0_3_in_its_own_form_and_comes_back_as_it_was() {
        let census = [&[0, 1, 3], &codec::encode(&FileId::ROOT)[..], &[0, 7]].concat();
        let forms = [
            (Recall::Census(CensusId(7)), census),
            (Recall::Challenge(CHALLENGE), CHALLENGE_AT_LEVEL_3.into()),
            (Recall::Pages(FileId(8)), vec![2, 8]),
        ];
        for (recall, old) in forms {
            assert_eq!(lower_recall(&codec::encode(&recall)).unwrap(), old);
            assert_eq!(lift_recall(codec::decode(&old).unwrap()), recall);
        }
    }

    #[test]
    fn release_0_3_gets_no_lease_that_it_would_trust_for_too_long() {
        let is_granted = |shortfall_ms| {
            let (epoch, stamp, locks, is_scarce, outdated) = Default::default();
            let grant =
                Some(crate::lock::Grant { epoch, stamp, locks, is_scarce, outdated, shortfall_ms });
            let reply = Reply { seq: Default::default(), result: Ok(Answer::Done), grant };
            let lowered = lower_reply(&codec::encode(&reply)).unwrap();
            codec::decode::<Reply>(&lowered).unwrap().grant.is_some()
        };
        assert_eq!([0, 1].map(is_granted), [true, false]);
    }

    #[test]
    fn release_0_3_meets_a_challenge_by_releasing_it() {
        let met = Releases::ChallengeMet(CHALLENGE);
        assert_eq!(codec::encode(&lower_releases(met.clone())), CHALLENGE_AT_LEVEL_3);
        assert_eq!(lift_releases(codec::decode(&CHALLENGE_AT_LEVEL_3).unwrap()), met);
    }
}
