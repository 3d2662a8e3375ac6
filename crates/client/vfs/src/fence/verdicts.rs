//! Finds the handles through which a fenced process may have stored.
//!
//! A look into a thread takes as long as it has descriptors, so one look serves for all handles.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::FileId;

use crate::ports::Processes;

/// A handle that can store.
pub(super) struct Suspect<Ask> {
    pub opener: u32,
    pub file: FileId,
    /// Asked after the look into a holder, which may close its descriptor meanwhile.
    pub is_only_mapped: Ask,
}

/// Calls `pass` once with each suspect's index, as soon as it is known whether that one is tainted. It is if its opener
/// is fenced, or a fenced one among `holders` has the file open too or may have inherited its mapping.
/// The holders come first, since one that closes its lock's file is no longer found.
pub(super) async fn reach<Answer: Future<Output = bool>>(
    processes: &dyn Processes,
    suspects: &[Suspect<impl Fn() -> bool>],
    holders: BTreeSet<u32>,
    is_fenced: impl Fn(u32) -> Answer,
    pass: impl Fn(usize, bool),
) {
    let mut left = BTreeSet::from_iter(0..suspects.len());
    for holder in holders {
        if left.is_empty() || processes.has_ended(holder) {
            continue;
        }
        let (lineage, files) = (processes.lineage(holder), processes.open_files(holder).await);
        let may_store = |&index: &usize| {
            let Suspect { opener, file, is_only_mapped } = &suspects[index];
            files.as_ref().is_none_or(|it| it.contains(file))
                || is_only_mapped() && lineage.iter().any(|it| processes.is_thread_of(*it, *opener))
        };
        let within_reach = Vec::from_iter(left.iter().copied().filter(may_store));
        if !within_reach.is_empty() && is_fenced(holder).await {
            for index in within_reach {
                left.remove(&index);
                pass(index, true);
            }
        }
    }
    let mut by_opener = BTreeMap::<u32, Vec<usize>>::new();
    for index in left {
        by_opener.entry(suspects[index].opener).or_default().push(index);
    }
    for (opener, indices) in by_opener {
        let is_tainted = is_fenced(opener).await;
        indices.into_iter().for_each(|index| pass(index, is_tainted));
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures_util::FutureExt;
    use futures_util::future::BoxFuture;
    use parking_lot::Mutex;
    use shoal_proto::{Caller, Errno};

    use super::*;
    use crate::Thread;
    use crate::ports::{Capability, OwnCall};

    const STRANGER: u32 = 1;
    const FENCED_OPENER: u32 = 2;
    const HOLDER: u32 = 3;
    const FILES: usize = 5000;

    /// Each of its threads has only the last file open.
    #[derive(Default)]
    struct Node {
        looks: Mutex<Vec<u32>>,
    }

    impl Processes for Node {
        fn identify(&self, _: Thread) -> BoxFuture<'_, Result<Caller, Errno>> {
            unreachable!()
        }

        fn is_capable_root(&self, _: u32, _: Capability) -> bool {
            unreachable!()
        }

        fn own_call(&self, _: u32) -> Option<OwnCall> {
            unreachable!()
        }

        fn has_ended(&self, _: u32) -> bool {
            false
        }

        fn open_files(&self, thread: u32) -> BoxFuture<'_, Option<BTreeSet<FileId>>> {
            self.looks.lock().push(thread);
            Box::pin(ready(Some([FileId(FILES as u64 - 1)].into())))
        }
    }

    #[test]
    fn the_looks_do_not_grow_with_the_handles_and_a_holders_file_is_judged_first() {
        let suspects = Vec::from_iter((0..FILES as u64).map(|number| Suspect {
            opener: if number == 7 { FENCED_OPENER } else { STRANGER },
            file: FileId(number),
            is_only_mapped: || false,
        }));
        let (node, verdicts) = (Node::default(), Mutex::new(Vec::new()));
        let is_fenced = |thread| {
            node.looks.lock().push(thread);
            ready(thread != STRANGER)
        };
        let pass = |index, is_tainted| verdicts.lock().push((index, is_tainted));
        reach(&node, &suspects, [HOLDER].into(), is_fenced, pass).now_or_never().unwrap();

        let (looks, mut verdicts) = (node.looks.into_inner(), verdicts.into_inner());
        assert_eq!(looks.len(), 4);
        assert_eq!(looks, [HOLDER, HOLDER, STRANGER, FENCED_OPENER]);
        assert_eq!(verdicts[0], (FILES - 1, true));
        verdicts.sort_unstable();
        assert_eq!(verdicts, Vec::from_iter((0..FILES).map(|it| (it, it == 7 || it == FILES - 1))));
    }
}
