//! The simplest machine that shows lost entries and stale reads: a list that only grows.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use shoal_proto::{Term, Time};
use shoal_state_machine::{Context, Machine, Read};

const CHANGES_IN_A_LINE: usize = 250;

#[derive(Default)]
pub struct Ledger {
    length: u64,
    last_term: Term,
    is_leading: bool,
    grants_whole_leases: bool,
    unanswered: BTreeSet<Vec<u8>>,
    /// What it stores in place of the next line.
    slip: Option<Vec<u8>>,
}

#[derive(Debug)]
pub enum Input {
    Append(Vec<u8>),
    Length,
    /// Has this replica store other text for the next line than the log has.
    Misapply(Vec<u8>),
    /// Changes a stored line behind the log's back, as bad memory would.
    Rot(u64),
    /// Its followers then wait long enough for a member that is already canvassing to come first.
    GrantWholeLeases,
}

#[derive(Debug)]
pub enum Output {
    Leading {
        term: Term,
        vacant_since: Time,
        inherited_until: Time,
    },
    Applied {
        line: u64,
        text: Vec<u8>,
        is_acknowledged: bool,
    },
    Length(Term, u64),
    /// Whether what no member needs any more may be deleted.
    DoAllKeepUp(bool),
    /// It could have granted a lease until then.
    Lease(Term, Time),
}

pub fn lines(store: &dyn Read) -> Vec<Vec<u8>> {
    let mut lines = Vec::new();
    store.scan(&[], &[0xff], &mut |line, text| {
        assert_eq!(line, (lines.len() as u64).to_be_bytes(), "the ledger has a gap");
        lines.push(text.to_vec());
        ControlFlow::Continue(())
    });
    lines
}

impl Machine for Ledger {
    type Input = Input;
    type Output = Output;

    fn load(&mut self, store: &dyn Read) {
        assert!(!self.is_leading, "loaded while leading");
        self.length = 0;
        store.scan(&[], &[0xff], &mut |_, _| {
            self.length += 1;
            ControlFlow::Continue(())
        });
    }

    fn apply(&mut self, cx: &mut Context<'_, Output>, text: &[u8]) {
        let line = self.length;
        self.length += 1;
        cx.store.put(&line.to_be_bytes(), self.slip.take().as_deref().unwrap_or(text));
        let is_acknowledged = self.unanswered.remove(text);
        assert_eq!(is_acknowledged, self.is_leading, "a leader applies its own entries only");
        cx.outputs.push(Output::Applied { line, text: text.to_vec(), is_acknowledged });
    }

    /// So that a few hundred lines fill the window that a follower may leave unapplied.
    fn changes_in(_: &[u8]) -> usize {
        CHANGES_IN_A_LINE
    }

    fn lead(&mut self, cx: &mut Context<'_, Output>, term: Term, vacant_since: Time) {
        assert!(!self.is_leading && term > self.last_term, "led twice in term {term}");
        (self.is_leading, self.last_term) = (true, term);
        cx.outputs.push(Output::Leading {
            term,
            vacant_since,
            inherited_until: cx.leases.inherited_until,
        });
    }

    fn allows_short_leases(&self) -> bool {
        !self.grants_whole_leases
    }

    fn follow(&mut self, _: &mut Context<'_, Output>) {
        self.is_leading = false;
        self.unanswered.clear();
    }

    fn handle(&mut self, cx: &mut Context<'_, Output>, input: Input) {
        match input {
            Input::Append(text) if self.is_leading && !cx.is_short_of_space => {
                self.unanswered.insert(text.clone());
                cx.proposals.push(text);
            }
            Input::Length if cx.is_confirmed => {
                let lease_end = cx.leases.granted_until.min(cx.now + shoal_proto::timeouts::LEASE);
                cx.outputs.push(Output::Lease(self.last_term, lease_end));
                cx.outputs.push(Output::DoAllKeepUp(cx.do_all_keep_up));
                cx.outputs.push(Output::Length(self.last_term, self.length))
            }
            Input::Misapply(text) => self.slip = Some(text),
            Input::GrantWholeLeases => self.grants_whole_leases = true,
            Input::Rot(line) => cx.store.put(&line.to_be_bytes(), b"rot"),
            _ => {}
        }
    }

    fn flush(&mut self, _: &mut Context<'_, Output>) {}
}
