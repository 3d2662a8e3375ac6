//! Answers a lookup or a renewal between two turns, on the thread that read its packet.
//!
//! The decisions are those of a turn. Only the disk is out of bounds, and what a turn's end would do is left to the next.

use shoal_proto::mark;
use shoal_proto::meta::{Body, Request, ToShard};
use shoal_state_machine::{Aside, Context, Machine};

use crate::leader::Turn;
use crate::{Input, Output, Shard};

pub fn handle(shard: &mut Shard, cx: &mut Context<'_, Output>, input: Input) -> Aside<Input> {
    let before = match shard.turn(cx) {
        Some(turn) if turn.is_at_hand(&input) => turn.outstanding(),
        _ => return Aside::Declined(input),
    };
    let has_releases = request_in(&input).is_some_and(|it| !it.released.is_empty());
    shard.handle(cx, input);
    let turn = shard.turn(cx).expect("no input ends a term");
    // Any operation may be waiting for a lock that has just come back.
    let may_have_woken = has_releases && turn.leader.ops.count() > 0;
    if turn.outstanding() != before || may_have_woken {
        mark!("a lookup between turns left work for the next");
        return Aside::WantsTurn;
    }
    mark!("an input was handled between turns");
    Aside::Done
}

impl Turn<'_, '_> {
    fn is_at_hand(&self, input: &Input) -> bool {
        match request_in(input) {
            Some(Request { body: Body::Query(query), .. }) => self.has_rows_of(query),
            _ => matches!(input, Input::Renew(..)),
        }
    }

    /// It changes whenever an input leaves something unfinished.
    fn outstanding(&self) -> (usize, usize, u64) {
        (self.leader.ops.count(), self.leader.cold.len(), self.leader.log.end())
    }
}

fn request_in(input: &Input) -> Option<&Request> {
    match input {
        Input::Charged(input, _) => request_in(input),
        Input::Client(_, ToShard::Request(request)) | Input::Shared(_, request, _) => Some(request),
        _ => None,
    }
}
