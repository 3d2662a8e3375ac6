//! Gets a request to the right shard, in a session that is still open.

use std::pin::pin;
use std::time::Duration;

use shoal_proto::meta::{Answer, Change, Intent, Query, Refusal};
use shoal_proto::timeouts::RETRY_PERIOD;
use shoal_proto::{Caller, Errno, FileId, Name, SessionId, ShardId};
use tokio::time::sleep;

use crate::Client;
pub(crate) use crate::connection::{errno, unpack};
use crate::flight::{Pilot, Seat};
use crate::session_state::SessionState;

/// How long requests wait for a directory's home to say whether it has split.
const HOME_TIMEOUT: Duration = Duration::from_millis(500);

impl Client {
    /// Asks one shard, past the cache.
    pub async fn query(
        &self,
        shard: ShardId,
        caller: &Caller,
        query: Query,
    ) -> Result<Answer, Errno> {
        self.try_query(shard, caller, query).await.map_err(errno)
    }

    /// Has one shard make a change that is not about a name.
    pub async fn change(
        &self,
        shard: ShardId,
        caller: &Caller,
        change: Change,
    ) -> Result<Answer, Errno> {
        self.try_change(shard, caller, &change).await.map_err(errno)
    }

    /// A query changes nothing, so an eviction only means asking again in the next session.
    pub(crate) async fn try_query(
        &self,
        shard: ShardId,
        caller: &Caller,
        query: Query,
    ) -> Result<Answer, Refusal> {
        if let Query::Lookup { dir, name, .. } = &query
            && let Some(outcome) = self.miss_together(caller, (*dir, shard), name).await
        {
            return outcome;
        }
        loop {
            match self.session_state().await?.query(shard, caller, query.clone()).await {
                Err(Refusal::Evicted) => {}
                result => return result,
            }
        }
    }

    pub(crate) async fn try_change(
        &self,
        shard: ShardId,
        caller: &Caller,
        change: &Change,
    ) -> Result<Answer, Refusal> {
        self.change_in(&*self.session_state().await?, shard, caller, change).await
    }

    pub(crate) async fn change_in(
        &self,
        session_state: &SessionState,
        shard: ShardId,
        caller: &Caller,
        change: &Change,
    ) -> Result<Answer, Refusal> {
        *session_state.unsettled.lock().entry(shard).or_default() += 1;
        let result = session_state.change(shard, caller, change).await;
        if matches!(result, Err(Refusal::Evicted)) {
            Box::pin(self.await_end(shard, session_state.session.id())).await;
        }
        session_state.unsettled.lock().entry(shard).and_modify(|count| *count -= 1);
        result
    }

    /// Makes `change` if `check` allows it, and asks again if the session ends meanwhile: some changes
    /// go on in the next. After a long pause it first finds out whether it has been evicted, or
    /// a change that has nothing to do with the old session would be lost with it.
    ///
    /// `change` must own its work, as a box does and `pin!` does not. It may be stopped while it opens the next
    /// session, and every other call waits until it is dropped.
    pub async fn change_if<T, F: Future<Output = Result<(), Errno>>>(
        &self,
        check: impl Fn() -> F,
        change: impl Future<Output = Result<T, Errno>>,
    ) -> Result<T, Errno> {
        self.session().await_touch().await;
        let session_state = self.session_state().await?;
        check().await?;
        let errno = {
            let mut change = pin!(change);
            tokio::select! {
                biased;
                () = session_state.session.ended() => {}
                result = &mut change => return result,
            }
            let Err(errno) = check().await else { return change.await };
            errno
        };
        let unsettled = session_state.unsettled.lock().clone();
        for (shard, _) in unsettled.into_iter().filter(|(_, count)| *count > 0) {
            Box::pin(self.await_end(shard, session_state.session.id())).await;
        }
        Err(errno)
    }

    /// A change must not land after it has failed, and a shard that has not heard of an eviction would go on
    /// with it. Commits need no such wait: until then their write lock holds everybody else up.
    async fn await_end(&self, shard: ShardId, session: SessionId) {
        while !*self.0.is_closed.lock().await
            && self.query(shard, &Caller::root(), Query::AwaitEnd(session)).await.is_err()
        {
            sleep(RETRY_PERIOD).await;
        }
    }

    /// Runs `send` on the shard that holds `name`.
    ///
    /// While we are unsure that `dir` has not split, one request goes ahead and the others wait for
    /// it. Otherwise all of a checkpoint's creates would go to the home, only to be sent on.
    pub(crate) async fn at_stripe<F: Future<Output = Result<Answer, Refusal>>>(
        &self,
        dir: FileId,
        name: &Name,
        send: impl Fn(ShardId) -> F,
    ) -> Result<Answer, Errno> {
        let mut probe = None;
        while probe.is_none() && !self.peek(|cache, now| cache.hints.is_sure(now, dir)) {
            match self.0.probes.board(&dir) {
                Seat::Pilot(pilot) => probe = Some(pilot),
                Seat::Passenger { answer, .. } => {
                    if answer.await.is_ok() {
                        break;
                    }
                }
            }
        }
        let mut shard = self.peek(|cache, _| cache.locate(dir, name).0);
        loop {
            let result = match probe.take() {
                Some(probe) => Box::pin(self.go_ahead(dir, probe, send(shard))).await,
                None => send(shard).await,
            };
            let Err(Refusal::Moved(stripes)) = result else { return result.map_err(errno) };
            let moved_to = stripes.locate(dir, self.map().name_key.hash(name));
            if std::mem::replace(&mut shard, moved_to) == moved_to {
                return Err(Errno::Io);
            }
        }
    }

    /// Whether other requests wait for one that goes ahead in `dir`. Callers that were woken along with
    /// ours first get their turn to.
    pub(crate) async fn is_awaited_by_others(&self, dir: FileId) -> bool {
        if self.0.probes.passengers(&dir) == Some(0) {
            tokio::task::yield_now().await;
        }
        self.0.probes.passengers(&dir) > Some(0)
    }

    /// Awaits the request that others wait for. They go on when it is answered or, should the home
    /// be dead, when another shard tells of its stripe.
    async fn go_ahead<T>(
        &self,
        dir: FileId,
        probe: Pilot<'_, FileId, ()>,
        request: impl Future<Output = T>,
    ) -> T {
        let mut request = pin!(request);
        let second_opinion = async {
            sleep(HOME_TIMEOUT).await;
            self.0.probes.passengers(&dir) > Some(0) && Box::pin(self.ask_another_stripe(dir)).await
        };
        let result = tokio::select! {
            biased;
            result = &mut request => Some(result),
            true = second_opinion => None,
        };
        probe.land(&());
        match result {
            Some(result) => result,
            None => request.await,
        }
    }

    /// Whether a shard other than its home, drawn by chance, has a stripe of `dir`.
    async fn ask_another_stripe(&self, dir: FileId) -> bool {
        let others = self.map().shard_ids();
        let others = Vec::from_iter(others.filter(|shard| *shard != dir.shard()));
        let turn = (self.session().env().random() as usize).checked_rem(others.len());
        let Some(turn) = turn else { return false };
        let query = Query::Inode { file: dir, intent: Intent::Walk, silent: Vec::new() };
        self.query(others[turn], &Caller::root(), query).await.is_ok()
    }
}
