//! Stands in for a `WriteCall` where the mount does not pass one yet.

use tokio::time::Instant;

use super::permit::Author;

tokio::task_local! {
    pub static AUTHOR: Author;
    pub static CALLED: Instant;
}

/// Has the changes of `work` be those of `author`, whoever has opened their file.
pub fn for_author<F: Future>(author: Author, work: F) -> impl Future<Output = F::Output> {
    AUTHOR.scope(author, work)
}

/// Does `work` for a call that began earlier. Its waits to store objects count from then.
pub fn for_call<F: Future>(called: Instant, work: F) -> impl Future<Output = F::Output> {
    CALLED.scope(called, work)
}
