//! Reads messages in the forms of level 3, which a server or mount of release 0.4 sends until it has a map of level 4.
//!
//! In those a census and a challenge travel as recalls of cache locks from before every term. This build sends none
//! of them. The module goes when release 0.4 is no longer served.

use crate::lock::{Ahead, CensusId, Challenge, LockKey, Recall, Release, Releases, Stamp};
use crate::meta::Answer;
use crate::{Errno, FileId, Term};

const BEFORE_EVERY_TERM: Term = Term(0);
/// How the grant of a write lock tells of mappers.
const BESIDE_MAPPERS: Ahead = Ahead { stride: u64::MAX, count: 0 };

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
    use crate::codec;

    const CHALLENGE: Challenge = Challenge { term: Term(5), sent_us: 9 };
    /// The variant, one lock, its key, term zero and the serial.
    const CHALLENGE_AT_LEVEL_3: [u8; 6] = [0, 1, 2, 5, 0, 9];

    #[test]
    fn a_recall_in_the_form_of_level_3_is_understood() {
        let census = [&[0, 1, 3], &codec::encode(&FileId::ROOT)[..], &[0, 7]].concat();
        let forms = [
            (Recall::Census(CensusId(7)), census),
            (Recall::Challenge(CHALLENGE), CHALLENGE_AT_LEVEL_3.into()),
            (Recall::Pages(FileId(8)), vec![2, 8]),
        ];
        for (recall, old) in forms {
            assert_eq!(lift_recall(codec::decode(&old).unwrap()), recall);
        }
    }

    #[test]
    fn at_level_3_a_challenge_is_met_by_releasing_it() {
        let met = Releases::ChallengeMet(CHALLENGE);
        assert_eq!(lift_releases(codec::decode(&CHALLENGE_AT_LEVEL_3).unwrap()), met);
    }
}
