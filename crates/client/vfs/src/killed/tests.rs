use std::cell::Cell;

use futures_util::future::BoxFuture;
use shoal_proto::Caller;

use super::*;
use crate::ports::{Capability, OwnCall, Writer};
use crate::types::Thread;

const OUTAGE: Duration = Duration::from_secs(300);
const ALIVE: u32 = 1;

/// Every thread but one has been killed.
struct Cancelled;

impl Processes for Cancelled {
    fn identify(&self, _: Thread) -> BoxFuture<'_, Result<Caller, Errno>> {
        unreachable!()
    }

    fn is_capable_root(&self, _: u32, _: Capability) -> bool {
        false
    }

    fn own_call(&self, _: u32) -> Option<OwnCall> {
        None
    }

    fn follow_writer(&self, _: Thread) -> Arc<dyn Writer> {
        unreachable!()
    }

    fn is_dying(&self, thread: u32) -> bool {
        thread != ALIVE
    }
}

#[tokio::test(start_paused = true)]
async fn a_stray_holds_up_its_name_and_every_unlock_but_no_killed_program() {
    let (killed, began) = (Killed::new(Arc::new(Cancelled)), Instant::now());
    let name = |name: &str| Subject::Name(FileId::ROOT, Name::new(name.as_bytes()).unwrap());
    let outage = || tokio::time::sleep_until(began + OUTAGE);
    let change = async |it| {
        killed.claim(name(it)).await.and_then(|()| begin_change())?;
        outage().await;
        Ok(())
    };
    let save = async |file| {
        begin_saving(FileId(file));
        outage().await;
        Ok(())
    };
    // Gives the second at which the program could go on, and the outcome.
    let call = async |second,
                      thread,
                      work: Pin<Box<dyn Future<Output = Result<(), Errno>> + '_>>| {
        sleep(Duration::from_secs(second)).await;
        let let_go = Cell::new(None);
        let outcome = killed.attend(thread, pin!(work), || let_go.set(Some(began.elapsed()))).await;
        (let_go.get().unwrap_or(began.elapsed()).as_secs_f32().round() as u32, outcome)
    };
    let change_after_query = async {
        outage().await;
        change("late").await
    };
    let unlock = async {
        killed.before_unlock().await;
        Ok(())
    };
    let calls = futures_util::future::join_all([
        call(0, 2, Box::pin(change("a"))),
        call(0, 3, Box::pin(change_after_query)),
        call(0, ALIVE, Box::pin(change("b"))),
        call(50, 2, Box::pin(save(10))),
        call(50, 4, Box::pin(save(11))),
        call(60, 6, Box::pin(save(11))),
        call(50, 5, Box::pin(change("c"))),
        call(50, ALIVE, Box::pin(killed.claim(name("a")))),
        call(50, ALIVE, Box::pin(killed.claim(name("late")))),
        call(50, ALIVE, Box::pin(unlock)),
    ]);
    let (done, refused) = (|at| (at, Ok(())), |at| (at, Err(Errno::Interrupted)));
    let wanted = [
        done(45),
        refused(0),
        done(300),
        done(50),
        done(55),
        done(60),
        refused(50),
        done(300),
        done(50),
        done(300),
    ];
    assert_eq!(calls.await, wanted);
}
