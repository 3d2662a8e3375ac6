use std::collections::BTreeMap;

use shoal_proto::Errno;
use shoal_state_machine::MemoryStore;

use super::*;
use crate::tables::REPLY_PACKS;

fn outcome_of(request: RequestId) -> Outcome {
    if request.seq.0.is_multiple_of(3) { Outcome::Done } else { Outcome::Refused(Errno::Exists) }
}

fn rows(store: &MemoryStore) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    store.scan(&[], &[u8::MAX], &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    });
    rows
}

/// A few sessions are busy, and the others leave a reply in each pack that would keep it for good.
#[test]
fn a_replica_that_restarts_writes_the_same_rows_and_no_last_reply_is_lost_or_kept_dearly() {
    let (mut rng, mut fences) = (fastrand::Rng::with_seed(7), Fences::default());
    let mut replicas: [(Replies, MemoryStore); 2] = Default::default();
    let (mut last, mut seq) = (BTreeMap::new(), 0);
    for entry in 0..1500 {
        let size = if rng.u8(..40) == 0 { 1500 } else { rng.usize(..30) };
        let requests = Vec::from_iter((0..size).map(|_| {
            let session =
                SessionId(if rng.u8(..100) == 0 { rng.u64(4..400) } else { rng.u64(..4) });
            seq += 1;
            RequestId { session, slot: Slot(rng.u16(..3)), seq: RequestSeq(seq) }
        }));
        let ending = (rng.u8(..20) == 0).then(|| rng.u64(4..400)).map(|it| it..it + 3);
        let ending = Vec::from_iter(ending.iter().flat_map(|run| fences.settled.gaps(run)));
        for (replies, store) in &mut replicas {
            for request in requests.iter().filter(|it| !fences.has_settled(it.session)) {
                assert_eq!(replies.past_outcome(store, *request), None);
                replies.remember(store, *request, &outcome_of(*request), entry >= 100);
                last.insert((request.session, request.slot.0), *request);
            }
            ending.iter().for_each(|run| replies.forget(SessionId(run.start)..SessionId(run.end)));
            replies.end_entry(store);
        }
        fences.settled.extend(ending);
        last.retain(|(session, _), _| !fences.has_settled(*session));
        if entry % 7 == 0 {
            replicas[1].0 = Replies::load(&replicas[1].1, &fences);
            assert!(rows(&replicas[0].1) == rows(&replicas[1].1), "after entry {entry}");
        }
        let (replies, store) = &replicas[1];
        for request in last.values().filter(|_| entry % 100 == 0) {
            let repeat = Applied::Repeat(outcome_of(*request));
            assert_eq!(replies.past_outcome(store, *request), Some(repeat));
        }
    }
    let packed: usize = REPLY_PACKS.all(&replicas[0].1, &()).iter().map(Vec::len).sum();
    assert!(seq > 50_000 && packed < 3 * last.len() + 3000, "{packed} for {}", last.len());
}
