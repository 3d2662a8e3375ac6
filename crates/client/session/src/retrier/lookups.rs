//! Lets lookups go as their [`Window`]s allow.

use shoal_proto::meta::{Intent, Query};
use shoal_proto::timeouts::CALL_TIMEOUT;
use shoal_proto::{Caller, Errno, FileId, Time};
use tokio::sync::oneshot;

use super::{Retrier, Wires};
use crate::Outcome;
use crate::calls::{Ask, NewCall, Waiter};
use crate::window::{Key, Next, Window};

impl<W: Wires> Retrier<W> {
    pub(super) fn begin_lookup(&mut self, now: Time, key: Key, lookup: (NewCall, Waiter)) {
        let window = self.windows.entry(key).or_insert_with(|| Window::new(now));
        let was_held = window.due().is_some();
        match window.offer(now, lookup) {
            Some(lookup) => self.send_lookup(now, now, key, lookup),
            None if was_held => {}
            None => self.wires.reschedule(),
        }
    }

    /// After an answer, which may also bring the next probe forward.
    pub(super) fn reopen_window(&mut self, now: Time, key: Key, was_due: Option<Time>) {
        self.open_window(now, key);
        let due = self.windows.get(&key).and_then(Window::due);
        if due.is_some_and(|due| was_due.is_none_or(|was_due| due < was_due)) {
            self.wires.reschedule();
        }
    }

    /// Sends those that there is room for. A lookup fails only once its shard has long answered none.
    fn open_window(&mut self, now: Time, key: Key) {
        if self.windows.get(&key).is_some_and(|window| window.wants_probe(now)) {
            return self.send_probe(now, key);
        }
        let mut room = self.windows.get(&key).map_or(0, |window| window.room(now));
        while room > 0
            && let Some(window) = self.windows.get_mut(&key)
            && let Some(next) = window.pop()
        {
            match next {
                Next::Refused(seq) => {
                    window.note_sent(now, seq);
                    self.send_again(now, seq);
                }
                Next::New(since, lookup) if now - since < CALL_TIMEOUT => {
                    self.send_lookup(now, since, key, lookup)
                }
                Next::New(_, (_, waiter)) => {
                    let result = Err(Errno::TimedOut.into());
                    let _lost_interest = waiter.send(Outcome { result, grant: None, sent: now });
                    continue;
                }
            }
            room -= 1;
        }
        if self.windows.get(&key).is_some_and(Window::is_empty) {
            self.windows.remove(&key);
        }
    }

    /// Returns when a window is next due.
    pub(super) fn open_due_windows(&mut self, now: Time) -> Option<Time> {
        let due = self.windows.iter().filter(|(_, window)| window.is_due(now)).map(|(key, _)| *key);
        Vec::from_iter(due).into_iter().for_each(|key| self.open_window(now, key));
        self.windows.retain(|_, window| !window.is_empty());
        self.windows.values().filter_map(Window::due).min()
    }

    /// Asks for a file that cannot exist, behind the job's other lookups.
    fn send_probe(&mut self, now: Time, key @ (shard, job): Key) {
        let query = Query::Inode { file: FileId::NONE, intent: Intent::Walk, silent: Vec::new() };
        let probe =
            NewCall { shard, caller: Caller::root(), released: Vec::new(), ask: Ask::Query(query) };
        let seq = self.calls.begin(now, probe, oneshot::channel().0).expect("it needs no slot");
        let call = self.calls.get_mut(seq).expect("it has just begun");
        (call.window, call.flow.job, call.may_share) = (Some(key), job, false);
        self.windows.entry(key).and_modify(|window| window.note_probe(seq));
        self.send_first(now, seq);
    }

    fn send_lookup(
        &mut self,
        now: Time,
        since: Time,
        key: Key,
        (new_call, waiter): (NewCall, Waiter),
    ) {
        let seq = self.calls.begin(now, new_call, waiter).expect("a lookup needs no slot");
        self.calls.get_mut(seq).expect("it has just begun").unanswered_since = since;
        self.windows.entry(key).or_insert_with(|| Window::new(now)).note_sent(now, seq);
        self.send_first(now, seq);
    }
}
